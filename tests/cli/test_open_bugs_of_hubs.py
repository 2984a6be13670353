"""The hubs' known issues that need processes. A test moves to its subject's file with its fix."""

import pytest
from command import call, eventually
from hubs import SharingHubs, SufferingHub
from known_bug import known_bug


@pytest.fixture
def lost_a_worker(tmp_path):
    with SufferingHub(tmp_path, stripes=2, spares=0) as hub:
        hub.train()
        hub.kill("east", "west")  # So that some work is unjudged for certain.
        receipts = len(hub.events("oslo", "receipt"))
        eventually(lambda: len(hub.events("oslo", "receipt")) > receipts + 1)
        hub.kill("north@1")
        hub.serve("north", 1)
        hub.serve("east")
        hub.serve("west")
        hub.advances()
        yield hub


def test_a_hub_that_loses_a_worker_keeps_its_unjudged_work(lost_a_worker):
    fates = len(lost_a_worker.events("oslo", "fate"))
    eventually(lambda: len(lost_a_worker.events("oslo", "fate")) > fates)
    verdicts = {fate["verdict"] for fate in lost_a_worker.events("oslo", "fate")}
    with known_bug("a new shift drops the open and the sealed deltas"):
        assert verdicts == {"applied"}


def test_a_run_of_one_voter_gains_another(tmp_path):
    with SharingHubs(tmp_path, "beat = 0.3", non_voters=["east", "west"]) as hubs:
        hubs.begin("north")
        done = call("promote", hubs.folder, "--region=east", "--timeout-s=60")
        with known_bug("an old copy of the lone voter's disk could then fork the run"):
            assert done.returncode == 0, done.stderr
