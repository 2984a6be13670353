"""The closing version of a run whose hub crashed before it was made."""

import signal

import pytest
from command import eventually, objects, output
from hubs import Hubs
from safetensors import safe_open


@pytest.fixture
def hubs(tmp_path):
    with Hubs(tmp_path, regions=["north"]) as made:
        made.serve_all()
        made.site("oslo", "north")
        made.advance("north")
        made.kill("north", "oslo")
        made.serve_all()
        eventually(lambda: made.status("north").get("voting"))
        yield made


def versions(hubs):
    return [entry for entry in objects("ledger", hubs.folder) if entry["version"]]


def is_closed(hubs):
    return versions(hubs)[-1]["closing"]


def test_a_drain_closes_a_run_whose_hub_crashed(hubs):
    output("drain", hubs.folder)
    assert is_closed(hubs)


def test_a_run_whose_hub_crashed_closes_by_itself(hubs):
    eventually(lambda: is_closed(hubs))


def test_an_export_waits_for_that_closing_past_its_timeout(hubs):
    """The leader gives a crashed hub's sites 5 s to come back."""
    output("export", hubs.folder, hubs.root / "exported", "--timeout-s=2")
    with safe_open(hubs.root / "exported", "np") as model:
        assert int(model.metadata()["headwater.version"]) == versions(hubs)[-1]["version"]
    assert is_closed(hubs)


def test_the_others_close_a_run_whose_only_working_hub_is_gone(tmp_path):
    with Hubs(tmp_path, regions=["north", "south", "west"]) as hubs:
        hubs.serve_all()
        hubs.site("oslo", "north")
        hubs.advance("south")
        hubs.kill("north", "oslo")
        output("export", hubs.folder, tmp_path / "exported", "--timeout-s", 100)
        assert is_closed(hubs)


def test_an_export_waits_for_the_closing_though_the_leader_has_yet_to_miss_that_hub(tmp_path):
    """A paused hub closes no connection, like one that has lost power."""
    with Hubs(tmp_path, regions=["north", "south", "west"], non_voters=["west"]) as hubs:
        hubs.serve_all()
        hubs.site("oslo", "west")
        hubs.advance("south")
        hubs.processes["west"].send_signal(signal.SIGSTOP)
        hubs.kill("oslo")
        output("export", hubs.folder, tmp_path / "exported", "--region=south", "--timeout-s", 100)
        with safe_open(tmp_path / "exported", "np") as model:
            exported = int(model.metadata()["headwater.version"])
        hubs.kill("west")
        assert [entry["closing"] for entry in versions(hubs) if entry["version"] == exported] == [
            True
        ]
