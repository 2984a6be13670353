"""No pause, restart, empty disk or backup frees a site with huge steps or in quarantine."""

import shutil
import signal

import numpy as np
import pytest
from backups import STORED, ShapedRun, back_up
from command import objects, output
from hubs import SharingHubs
from local_run import LocalRun, step_until
from open_site import OpenSite

STEP = 1e-3
VALUES = 4096


class Marker:
    """Each step moves a value of its own, by `rate` times STEP."""

    def __init__(self, hubs, place):
        self.place, self.marks = place, np.ones(VALUES, np.float32)
        self.rate, self.decay, self.steps = 1, 0, 0
        self.site = OpenSite(
            {"marks": self.marks},
            name=f"site-{place}",
            largest_step=STEP / VALUES**0.5,
            hub=",".join(hubs.site_addresses("north")),
            credentials=hubs.credential(f"site-{place}", "north"),
        )

    def step(self):
        self.marks *= 1 - self.decay
        self.marks[self.place] += self.rate * STEP
        self.site.step(10, decay=self.decay)
        self.steps += 1

    def newest(self):
        return max((each.last_update for each in self.site.receipts), default=0)

    def since(self, update):
        return [each for each in list(self.site.receipts) if each.first_update > update]

    def until(self, test, *others, count=1):
        """Steps all of them, until so many of its new receipts pass the test."""
        old = self.newest()
        step_until(
            lambda: sum(map(test, self.since(old))) >= count,
            *(each.step for each in (self, *others)),
        )


def applied(receipt):
    return receipt.verdict == "applied"


def too_large(receipt):
    return "times what its" in receipt.refusal


def quarantined(receipt):
    return "quarantined" in receipt.refusal


class Run(SharingHubs):
    """Three sites in the north, whose hub has two stripes and no vote."""

    def __init__(self, root):
        super().__init__(
            root, LocalRun.PREDICTABLE, stripes=2, regions=["north", "voter"], non_voters=["north"]
        )
        self.edit("[promises]\n", "[promises]\nmax_staleness = 100\n")
        self.markers = []

    def __exit__(self, *_):
        super().__exit__()
        for marker in self.markers:
            marker.site.close()

    def restart(self, _odd):
        self.kill(*self.machines("north"))
        self.serve_all("north")

    def replace_disk(self, odd):
        """The head takes work of the odd site before it has the ledger."""
        self.kill("north")
        shutil.rmtree(self.folder / "data/north")
        shutil.rmtree(self.root / "north.run")
        self.processes["voter"].send_signal(signal.SIGSTOP)
        self.serve("north")
        step_until(lambda: self.status("north").get("round", 0) > 3, *[odd.step] * 4)
        self.processes["voter"].send_signal(signal.SIGCONT)

    def exported(self):
        file, version = self.root / "model.safetensors", self.status("voter")["version"]
        output("export", self.folder, file, "--region=voter", f"--version={version}")
        return np.frombuffer(file.read_bytes()[-4 * VALUES :], np.float32)


@pytest.fixture
def hubs(tmp_path):
    with Run(tmp_path / "run") as run:
        run.serve_all()
        run.markers += [Marker(run, place) for place in range(3)]
        run.markers[0].until(applied, *run.markers[1:], count=20)
        yield run


@pytest.mark.parametrize("event", [None, Run.restart, Run.replace_disk])
def test_a_site_stays_refused_while_it_works_alone(hubs, event):
    odd, *peers = hubs.markers
    odd.rate = 1000
    odd.until(too_large, *peers, count=3)
    if event:
        event(hubs, odd)
    odd.until(too_large, count=20)
    peers[0].until(applied, odd, count=5)
    assert hubs.exported()[odd.place] < 1 + 2 * STEP * odd.steps


def test_a_head_with_an_empty_disk_hands_in_no_work_of_a_quarantined_site(hubs):
    odd, *peers = hubs.markers
    output("quarantine", hubs.folder, "--region=north", "--site=site-0")
    odd.until(quarantined, *peers)
    peers[0].until(applied, odd)
    before = hubs.exported()[odd.place]
    hubs.replace_disk(odd)
    odd.until(quarantined, *peers)
    peers[0].until(applied, odd)
    assert hubs.exported()[odd.place] == before


def test_a_wrong_weight_decay_is_refused(hubs):
    odd, *peers = hubs.markers
    odd.decay = 0.002
    odd.until(too_large, *peers)
    assert hubs.exported()[-1] > 0.999


def test_a_backup_has_the_quarantines_of_its_day_and_its_sites_can_get_one(tmp_path):
    def states(run):
        return [(row["site"], row["quarantine"]) for row in objects("members", run.folder)]

    with ShapedRun(tmp_path / "first", "", "--from-backup", STORED) as run:
        step_until(lambda: states(run) == [("oslo", "none")])
        output("quarantine", run.folder, "--region=north", "--site=oslo")
        back_up(run.folder, tmp_path / "backups")
    options = ("--from-backup", tmp_path / "backups")
    with ShapedRun(tmp_path / "second", "", *options, regions=("east", "north")) as run:
        step_until(lambda: states(run) == [("oslo", "ordered")])
        model = {"dense": np.zeros((32, 64), np.float32), "statistic": np.zeros(3, np.float32)}
        site = run.join(OpenSite, model, buffers=["statistic"], name="oslo")
        step_until(lambda: site.receipts, lambda: site.step(1))
        assert quarantined(site.receipts[0])


def test_a_past_quarantine_is_no_pause_that_a_region_must_make_up(plain_run):
    north, south = (
        plain_run.join(OpenSite, {"w": np.zeros(4, np.float32)}, region=region)
        for region in ("north", "south")
    )

    def train(steps):
        goal = north.progress.steps + steps
        step_until(lambda: north.progress.steps >= goal, lambda: (north.step(1), south.step(1)))

    train(50)
    output("quarantine", plain_run.folder, "--region=north")
    train(600)
    output("release", plain_run.folder, "--region=north")
    train(100)
    output("quarantine", plain_run.folder, "--region=south")
    before = north.progress
    train(600)
    assert north.progress.steps - before.steps > 0.7 * (north.progress.tokens - before.tokens)
