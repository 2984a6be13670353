import os
import socket

import pytest
from headwater_lab.errors import RunError
from headwater_lab.running import ports


def test_a_reserved_port_takes_a_server_and_no_second_reservation(monkeypatch):
    [port] = ports.reserve_ports(1)
    socket.create_server(("127.0.0.1", port)).close()
    monkeypatch.setattr(ports, "PORTS", range(port, port + 2))
    monkeypatch.setattr(ports, "TRIES", 1)
    with pytest.raises(RunError, match="free ports"):
        ports.reserve_ports(1)


def test_a_block_gives_its_own_ports_back():
    before = len(os.listdir("/proc/self/fd"))
    with ports.releasing_ports():
        ports.reserve_ports(50)
        assert len(os.listdir("/proc/self/fd")) > before + 25
    assert len(os.listdir("/proc/self/fd")) < before + 25
