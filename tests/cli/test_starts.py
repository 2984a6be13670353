"""Hubs that start on a disk that is full, or that is left from an earlier start of the run."""

import resource
import shutil
import signal

from command import eventually, output, refusal
from earlier_start import EarlierStart, note_formats
from hubs import Hubs, SufferingHub
from known_bug import known_bug

# No file may grow as large as the acceptor's, and a write that tries gets an error.
SMALL_FILES = ("sh", "-c", "trap '' XFSZ; exec prlimit --fsize=4000: \"$@\"", "sh")


def test_a_hub_that_starts_on_a_full_disk_goes_on_once_it_has_room(tmp_path):
    with Hubs(tmp_path, "beat = 0.2", regions=["north"]) as hubs:
        hub = hubs.serve("north", under=SMALL_FILES)
        hubs.logs("north", "it can't start yet")
        resource.prlimit(hub.pid, resource.RLIMIT_FSIZE, resource.getrlimit(resource.RLIMIT_FSIZE))
        hubs.site("oslo", "north")
        hubs.advance("north")


def test_a_spare_from_before_the_run_was_started_over_is_refused_and_fences_nobody(tmp_path):
    with SufferingHub(tmp_path, 1, 1) as hubs:
        hubs.train()
        hubs.signal(0, signal.SIGKILL)
        hubs.logs(1, "holding stripe 0")
        hubs.advances()
        hubs.kill(*hubs.processes)

        hubs.start_over()
        hubs.serve_all()
        hubs.call_roll()
        hubs.site("bergen", "north")
        hubs.advances()
        assert hubs.serve("north", 1).wait(120) == 1
        assert "earlier start" in hubs.log(1)
        assert "fenced" not in hubs.log(0)

        shutil.rmtree(hubs.disk(1))
        hubs.serve("north", 1)
        hubs.logs(1, "it is a spare")
        hubs.signal(0, signal.SIGKILL)
        hubs.logs(1, "holding stripe 0")
        hubs.advances()


def test_an_upgraded_run_refuses_a_disk_from_before_format_again(tmp_path):
    with Hubs(tmp_path, "beat = 0.2", options=["--run=old"], regions=["north"]) as hubs:
        EarlierStart(hubs)
        note_formats(hubs, "north", 2)
        assert hubs.serve("north").wait(30) == 1
        assert "format --again" in hubs.log("north")

        shutil.rmtree(hubs.home("north") / "data")
        for _ in range(2):  # An empty disk is of the present start from then on.
            hubs.serve("north")
            eventually(lambda: hubs.status("north").get("role") == "recovering")
            hubs.kill("north")

        hubs.start_over()  # A start with an id has no use for those notes.
        hubs.serve("north")
        hubs.site("oslo", "north")
        hubs.advance("north")


def test_an_upgraded_run_refuses_a_spare_from_before_format_again(tmp_path):
    with Hubs(tmp_path, "beat = 0.2\ntakeover_s = 2", spares=1, options=["--run=old"]) as hubs:
        start = EarlierStart(hubs)
        hubs.serve_all()
        hubs.serve("north", 1)
        hubs.site("oslo", "east")
        hubs.advance("north")
        hubs.logs("north@1", "it is a spare")
        hubs.kill("north")
        eventually(lambda: (hub := hubs.status("north")).get("machine") == 1 and hub["voting"])
        hubs.advance("north")
        hubs.kill(*hubs.processes)

        disk = hubs.home("north") / "data/north@1"
        kept = disk.rename(tmp_path / "kept")
        start.format()
        hubs.serve_all()
        hubs.site("bergen", "east")
        hubs.advance("north")
        kept.rename(disk)
        spare = hubs.serve("north", 1)
        eventually(lambda: spare.poll() is not None or "fenced" in hubs.log("north"))
        with known_bug("machines no longer tell each other their counts of formats"):
            assert "fenced" not in hubs.log("north")


def test_the_runtime_folder_may_not_be_in_the_data_folder(tmp_path):
    output("init", tmp_path, "--region=north")
    folders = ("--data", tmp_path / "disk", "--runtime", tmp_path / "disk/run")
    assert "must not be in the data" in refusal("serve", tmp_path, "--region=north", *folders)
    assert not (tmp_path / "disk").exists()
