"""Loopback ports that nothing else on this machine will take."""

import random
import resource
import socket
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress

from headwater_lab.errors import RunError

# Below the range from which the kernel picks ports for outgoing connections.
PORTS = range(10_000, 32_000)
TRIES = 2000

_reserved = [ExitStack()]


@contextmanager
def releasing_ports() -> Iterator[None]:
    """The ports that are reserved in this block are kept only until it ends."""
    _reserved.append(ExitStack())
    try:
        yield
    finally:
        _reserved.pop().close()


def reserve_ports(count: int) -> range:
    """Ports in a row, kept until this process ends, also while the hub on one of them is down."""
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))  # Each port takes one.
    for first in random.sample(PORTS[:-count], TRIES):
        ports = range(first, first + count)
        with suppress(OSError), ExitStack() as holders:
            for port in ports:
                holder = holders.enter_context(socket.socket())
                # In this order, another reservation of the port fails, and a server may listen.
                holder.bind(("127.0.0.1", port))
                holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            _reserved[-1].enter_context(holders.pop_all())
            return ports
    raise RunError(f"no {count} free ports in a row from {PORTS[0]} to {PORTS[-1]}")
