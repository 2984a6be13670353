"""No command gives one hub's view as the run's, or fails at one hub while a majority runs."""

import contextlib
import random
import re
import shutil
import signal
import socket
import threading
from concurrent.futures import ThreadPoolExecutor
from itertools import permutations

import numpy as np
import pytest
from backups import ShapedRun
from command import REGIONS, call, eventually, objects, output, refusal
from hubs import Hubs
from known_bug import known_bug
from local_run import step_until
from open_site import OpenSite

ALL = [*REGIONS, "south"]


class Wire:
    """Passes connections on to a port, unless it is cut."""

    def __init__(self, to):
        self.to, self.is_cut = to, False
        self.door = socket.create_server(("127.0.0.1", 0))
        self.port = self.door.getsockname()[1]
        threading.Thread(target=self.serve, daemon=True).start()

    def serve(self):
        with contextlib.suppress(OSError):
            while True:
                near = self.door.accept()[0]
                threading.Thread(target=self.connect, args=[near], daemon=True).start()

    def connect(self, near):
        with (
            contextlib.suppress(OSError),
            near,
            socket.create_connection(("127.0.0.1", self.to)) as far,
        ):
            threading.Thread(target=self.pump, args=[far, near], daemon=True).start()
            self.pump(near, far)

    def pump(self, source, sink):
        with contextlib.suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while (data := source.recv(1 << 16)) and not self.is_cut:
                sink.sendall(data)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)


class WiredHubs(Hubs):
    """South has no vote. The operator reaches every hub, even one that is cut off."""

    def __init__(self, root):
        super().__init__(
            root, "beat = 0.2\ncheckpoint_every = 4", regions=ALL, non_voters=["south"]
        )
        self.wires = {(a, b): Wire(self.site_port(b) - 1) for a, b in permutations(ALL, 2)}
        for (region, _), wire in self.wires.items():
            file = self.home(region) / "cluster.toml"
            file.write_text(file.read_text().replace(f':{wire.to}"', f':{wire.port}"'))

    def __exit__(self, *_):
        super().__exit__()
        for wire in self.wires.values():
            wire.door.shutdown(socket.SHUT_RDWR)
            wire.door.close()

    def cut(self, region):
        for pair, wire in self.wires.items():
            wire.is_cut = region in pair


def at_once(folder, *commands):
    """Each must succeed with no warning."""

    def give(words):
        done = call(words[0], folder, *words[1:], "--timeout-s=60")
        assert (done.returncode, "warning" in done.stderr) == (0, False), (words, done.stderr)
        return done.stdout

    with ThreadPoolExecutor(len(commands)) as pool:
        return list(pool.map(give, commands))


@pytest.mark.parametrize("fault", ["cut", "killed", "paused"])
def test_commands_that_meet_a_fault_go_on_at_another_hub(tmp_path, fault):
    """The command's first choice is the first region that answers, so north suffers most."""
    draw = random.Random(fault)
    victim = "north" if fault == "cut" else draw.choice(REGIONS)
    with WiredHubs(tmp_path) as hubs:
        hubs.begin("south")
        hubs.advance("south", 6)
        kept = eventually(
            lambda: [k for k in objects("history", hubs.folder)[0]["kept"] if k["stored"]]
        )[-1]["version"]
        output("pin", hubs.folder, kept, "--timeout-s=60")
        eventually(lambda: all(hubs.status(region).get("leader") for region in ALL))
        strike = {
            "cut": lambda: hubs.cut(victim),
            "killed": lambda: hubs.kill(victim),
            "paused": lambda: hubs.processes[victim].send_signal(signal.SIGSTOP),
        }[fault]
        # A cut comes first, since only a hub that doesn't know of it yet can mislead.
        timer = threading.Timer(0 if fault == "cut" else draw.uniform(0.05, 0.3), strike)
        timer.start()
        commands = (
            ("restore", kept),
            ("quarantine", "--region=west"),
            ("promote", "--region=south"),
            ("ledger", "--version", kept),
        )
        assert "votes now" in at_once(hubs.folder, *commands)[2]
        timer.join()

        history, members, ledger, *_ = at_once(
            hubs.folder,
            ("history",),
            ("members",),
            ("ledger", "--from=1"),
            ("data",),
            ("export", tmp_path / "model"),
            ("tensorboard", tmp_path / "curves"),
        )
        assert f"restored version {kept}" in history
        assert "west: the region is quarantined" in members
        assert f"restores version {kept}" in ledger


def test_a_drain_names_a_hub_that_is_cut_off_and_waits_only_if_that_has_work(tmp_path):
    with WiredHubs(tmp_path) as hubs:
        hubs.begin("north")
        hubs.stop("oslo")
        output("drain", hubs.folder)
        output("resume", hubs.folder)
        hubs.cut("north")
        eventually(lambda: not hubs.status("north")["leader"])
        said = output("drain", hubs.folder, "--timeout-s=60", "--wait-s=60")
        assert re.search("north: at rest on version .* cut off", said)

        hubs.site("bergen", "north")
        eventually(lambda: hubs.events("bergen", "receipt"))
        assert "north didn't come to rest" in refusal("drain", hubs.folder, "--wait-s=1")
        hubs.cut(None)
        assert "cut off" not in output("drain", hubs.folder)


def test_a_hub_that_missed_a_change_of_voters_does_not_name_them(tmp_path):
    with WiredHubs(tmp_path) as hubs:
        hubs.begin("east")
        eventually(lambda: "3 of 3 replicas vote" in output("status", hubs.folder))
        hubs.cut("north")
        eventually(lambda: not hubs.status("north").get("leader"))
        hubs.advance("east")
        for _ in range(10):
            said = output("status", hubs.folder)
            assert "3 of 3" not in said
        eventually(lambda: "one more replica would stop" in output("status", hubs.folder))

        output("promote", hubs.folder, "--region=south", "--timeout-s=60")
        output("demote", hubs.folder, "--region=north", "--timeout-s=60")
        hubs.advance("east")
        for _ in range(10):
            assert "Voters: east, west, south." in output("status", hubs.folder)
        assert "votes; run" in refusal("remove-region", hubs.folder, "--region=south")

        # Alone, north knows only the old voters.
        hubs.kill("east", "west", "south")
        assert "can't tell" in refusal("remove-region", hubs.folder, "--region=south")


@pytest.fixture
def run(tmp_path):
    """Its ledger has a chapter."""
    settings = 'beat = "fastest"\nround_steps = 1\nhistory = 0'
    with ShapedRun(tmp_path / "run", settings, regions=REGIONS) as run:
        site = run.join(OpenSite, {"w": (weights := np.zeros(2048, np.float32))})
        while site.version.number < 1200:  # A hub has the last 1,024 entries in memory.
            step_until(
                lambda last=site.version.number: site.version.number > last,
                lambda: np.add(weights, 1, out=weights),
                lambda: site.step(1),
            )
        site.leave()
        eventually(lambda: len(list(run.folder.glob("data/*/chapters/000000.hw"))) == len(REGIONS))
        yield run


def test_commands_read_around_each_hubs_damage(run):
    for place, region in enumerate(REGIONS, 1):
        chapter = run.folder / f"data/{region}/chapters/000000.hw"
        with chapter.open("r+b") as file:
            file.seek(chapter.stat().st_size * place // 40)
            file.write(b"rot")
    members, ledger = at_once(run.folder, ("members",), ("ledger", "--from=1"))
    assert members == output("members", run.folder, "--timeout-s=60")
    indices = [int(line.split()[1]) for line in ledger.splitlines() if line.startswith("entry")]
    assert indices == list(range(1, len(indices) + 1))
    assert len(indices) > 1200


def test_the_last_hub_gives_its_model_and_a_backup_despite_damaged_old_entries(run, tmp_path):
    def back_up(name, *words):
        run._hubs.serve("north")
        said = output(
            "backup", run.folder, tmp_path / name, "--allow-old", "--timeout-s=60", *words
        )
        output("export", run.folder, tmp_path / "model", "--allow-old", "--timeout-s=60")
        run._hubs.kill("north")
        [record] = (tmp_path / name).glob("*/backup.hw")
        return said.split()[2], record.read_bytes()

    newest = eventually(lambda: (found := run._hubs.status("north")["version"]) >= 1200 and found)
    run._hubs.kill(*REGIONS)
    sound = back_up("sound")
    disk = run.folder / "data/north"
    with (disk / "chapters/000000.hw").open("r+b") as file:
        file.seek(20_000)
        file.write(b"rot")
    said = refusal("verify", disk, "--export", tmp_path / "model")
    assert int(said.split("wrote version ")[1].split()[0]) >= newest
    assert back_up("flipped", "--version", sound[0]) == sound
    (disk / "chapters/000000.hw").unlink()
    assert back_up("deleted", "--version", sound[0]) == sound


def test_voters_that_have_all_lost_a_chapter_vote_on(run):
    hubs = run._hubs
    eventually(lambda: all(hubs.status(region)["version"] >= 1200 for region in REGIONS))
    hubs.kill(*REGIONS)
    for region in REGIONS:
        (run.folder / f"data/{region}/chapters/000000.hw").unlink()
    hubs.serve_all()
    eventually(lambda: all(hubs.status(region).get("voting") for region in REGIONS))
    assert "chapter 0 of the ledger is damaged" in output("status", run.folder)
    site = run.join(OpenSite, {"w": (weights := np.zeros(2048, np.float32))})
    goal = site.version.number + 3
    step_until(
        lambda: site.version.number >= goal,
        lambda: np.add(weights, 1, out=weights),
        lambda: site.step(1),
    )

    hubs.kill("west")
    shutil.rmtree(run.folder / "data/west")
    hubs.serve("west")
    eventually(lambda: hubs.status("west").get("leader"))
    with known_bug("a new disk waits for entries that no hub has"):
        eventually(lambda: hubs.status("west")["voting"], within_s=5)
