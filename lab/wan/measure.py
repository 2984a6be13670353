#!/usr/bin/env python3
"""Measures the emulator: each region sends TCP to the next through a capped link, for 10 s."""

import argparse
import json
import os
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path

PROGRAM = Path(__file__).parents[2] / "build/bin/headwater-wan"
STREAMS = """
import socket, sys, threading
def send():
    peer = socket.create_connection((sys.argv[1], 7000))
    while True: peer.sendall(bytes(1 << 20))
def receive(peer):
    while peer.recv(1 << 20): pass
server = socket.create_server(("", 7000))
print(flush=True)
input()
for _ in range(4): threading.Thread(target=send).start()
for _ in range(4): threading.Thread(target=receive, args=server.accept()[:1]).start()
"""


def cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().split()
    return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")


class Child:
    """A process that speaks in lines, and is killed when `stack` closes."""

    def __init__(self, stack: ExitStack, command: list[str]) -> None:
        pipe = subprocess.PIPE
        process = stack.enter_context(
            subprocess.Popen(command, stdin=pipe, stdout=pipe, stderr=subprocess.DEVNULL, text=True)
        )
        stack.callback(process.kill)
        assert process.stdout is not None
        self.pid, self.lines, self._stdin = process.pid, process.stdout, process.stdin

    def tell(self, **command: object) -> None:
        print(json.dumps(command), file=self._stdin, flush=True)


def measure(stack: ExitStack, count: int, mbit_s: float, mtu: int) -> str:
    wan = Child(stack, [str(PROGRAM), f"--regions={count}", f"--mtu={mtu}"])
    ready = json.loads(next(wan.lines))
    if not ready["ready"]:
        sys.exit(ready["error"])
    senders = []
    for index, region in enumerate(ready["regions"]):
        peer = (index + 1) % count
        wan.tell(link={"region": index, "mbit_s": mbit_s, "loss_percent": 0})
        wan.tell(rtt={"a": index, "b": peer, "ms": 20})
        address = ready["regions"][peer]["address"]
        senders.append(Child(stack, [*region["enter"], sys.executable, "-c", STREAMS, address]))
        next(senders[-1].lines)
    for sender in senders:
        sender.tell()
    for _ in range(20 + count):
        next(wan.lines)
    cpu_before = cpu_seconds(wan.pid)
    reports = [json.loads(next(wan.lines)) for _ in range(101)]
    seconds = reports[-1]["t"] - reports[0]["t"]
    first, last = (sum(link["bytes_out"] for link in reports[at]["regions"]) for at in (0, -1))
    return (
        f"{(last - first) * 8e-6 / seconds / count:.2f} Mbit/s a link, "
        f"{(cpu_seconds(wan.pid) - cpu_before) / seconds:.0%} of a core, "
        f"at most {max(report['late_ms'] for report in reports):.1f} ms late, "
        f"{reports[-1]['overflowed']} overflowed, realtime {ready['realtime']}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--regions", type=int, default=8)
    parser.add_argument("--mbit-s", type=float, default=7.7)
    parser.add_argument("--mtu", type=int, default=1500)
    options = parser.parse_args()
    with ExitStack() as stack:
        print(measure(stack, options.regions, options.mbit_s, options.mtu))


if __name__ == "__main__":
    main()
