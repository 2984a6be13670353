"""The closing version of a run whose hub crashed before it was made."""

import time

import pytest
from command import eventually, objects, output
from hubs import Hubs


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


def is_closed(hubs):
    return [entry for entry in objects("ledger", hubs.folder) if entry["version"]][-1]["closing"]


def test_a_drain_closes_a_run_whose_hub_crashed(hubs):
    output("drain", hubs.folder)
    assert is_closed(hubs)


@pytest.mark.xfail(reason="a restarted hub owes a closing version only at a drain", strict=True)
def test_a_run_whose_hub_crashed_closes_by_itself(hubs):
    deadline = time.monotonic() + 12  # Longer than a site that only pauses is waited for.
    eventually(lambda: time.monotonic() > deadline or is_closed(hubs))
    assert is_closed(hubs)
