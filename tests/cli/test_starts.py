"""Hubs that start on a disk that is full, or that is left from an earlier start of the run."""

import resource
import shutil
import signal

from command import output, refusal
from hubs import Hubs, SufferingHub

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


def test_the_runtime_folder_may_not_be_in_the_data_folder(tmp_path):
    output("init", tmp_path, "--region=north")
    folders = ("--data", tmp_path / "disk", "--runtime", tmp_path / "disk/run")
    assert "must not be in the data" in refusal("serve", tmp_path, "--region=north", *folders)
    assert not (tmp_path / "disk").exists()
