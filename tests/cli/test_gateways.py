"""Sites and readers that reach their hub only through forwarded ports."""

import contextlib
import selectors
import shutil
import socket
import socketserver
import threading

import pytest
from command import call, eventually, refusal
from headwater_lab.running.ports import reserve_ports
from hubs import SharingHubs


class Forwarder(socketserver.ThreadingTCPServer):
    daemon_threads = allow_reuse_address = True
    request_queue_size = 64

    def __init__(self, target):
        super().__init__(("127.0.0.1", reserve_ports(1)[0]), None)
        self.target, self.calls = target, 0
        self.address = f"127.0.0.1:{self.server_address[1]}"
        threading.Thread(target=self.serve_forever, args=[0.05], daemon=True).start()

    def finish_request(self, near, _):
        self.calls += 1
        with (
            contextlib.suppress(OSError),
            socket.create_connection(self.target.split(":")) as far,
            selectors.DefaultSelector() as ends,
        ):
            ends.register(near, selectors.EVENT_READ, far)
            ends.register(far, selectors.EVENT_READ, near)
            while True:
                for end, _ in ends.select():
                    if not (data := end.fileobj.recv(65536)):
                        return
                    end.data.sendall(data)


class HiddenHub(SharingHubs):
    """North has two stripes and a spare, and nothing listens at the addresses that it tells sites.
    The operator's folder is `outside`, whose cluster file has the forwarded ports."""

    def __init__(self, root):
        regions = ["north", "east"]
        super().__init__(root, "beat = 0.3", 2, 1, regions=regions, non_voters=["north"])
        self.gateway = [Forwarder(address) for address in self.site_addresses("north")]
        self.hidden = [f"127.0.0.1:{port}" for port in reserve_ports(3)]
        for port, hidden in zip(self.gateway, self.hidden, strict=True):
            self.edit(f'"{port.target}"', f'"{hidden}"\nsite_listen = "{port.target}"')

    def __exit__(self, *_):
        super().__exit__()
        for port in self.gateway:
            port.shutdown()
            port.server_close()

    def forward(self, *machines):
        """Gives sites and commands the ports of those machines, in that order."""
        given = [self.gateway[machine].address for machine in machines]
        self.site_addresses = lambda _: given
        text = (self.folder / "cluster.toml").read_text()
        for machine in machines:
            text = text.replace(f'"{self.hidden[machine]}"', f'"{self.gateway[machine].address}"')
        self.outside = self.root / "outside"
        shutil.copytree(self.folder / "credentials", self.outside / "credentials")
        (self.outside / "cluster.toml").write_text(text)

    def export(self):
        return "export", self.outside, self.root / "model.safetensors", "--region=north"


@pytest.mark.parametrize("lost", [0, 1], ids=["head", "worker"])
def test_a_site_trains_and_an_export_works_through_a_takeover(tmp_path, lost):
    def applied():
        return [each for each in hubs.events("oslo", "fate") if each["verdict"] == "applied"]

    def works():
        before = len(applied())
        eventually(lambda: len(applied()) >= before + 4)
        eventually(lambda: call(*hubs.export()).returncode == 0)

    with HiddenHub(tmp_path) as hubs:
        hubs.forward(1, 2, 0)
        hubs.serve_all()
        hubs.site("oslo", "north")
        works()
        hubs.serve("north", 2)
        hubs.logs("north@2", "it is a spare")
        hubs.kill(hubs.machine("north", lost))
        works()


def test_a_missing_port_is_named_once(tmp_path):
    def times_logged(text):
        return sum(text in each["line"] for each in hubs.events("oslo", "log"))

    with HiddenHub(tmp_path) as hubs:
        hubs.serve_all()
        hubs.site("bergen", "east")
        hubs.forward(0)
        hubs.site("oslo", "north")
        cause = f"can't connect to {hubs.hidden[1]}: Connection refused"
        eventually(lambda: times_logged(f"its stripe 1 at {hubs.hidden[1]}: {cause}; none of"))
        calls = hubs.gateway[0].calls
        eventually(lambda: hubs.gateway[0].calls >= calls + 3)
        assert times_logged(f"{cause}; none of") == 1
        assert not times_logged("connected to")
        eventually(lambda: f"stripe 1: {cause}" in refusal(*hubs.export(), "--timeout-s=2"))
