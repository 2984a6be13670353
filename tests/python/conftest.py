import pytest
from local_run import LocalRun

# With two voters, the leader waits 2 s for the other to offer the same first weights.
NON_VOTERS = ["south"]


@pytest.fixture
def run(tmp_path):
    """Running hubs of a new run, with the default rule and no model yet."""
    with LocalRun(tmp_path / "run", non_voters=NON_VOTERS) as started:
        yield started


@pytest.fixture
def plain_run(tmp_path):
    """The same with plain averaging and no noise, for a test that predicts exact weights."""
    with LocalRun(tmp_path / "run", LocalRun.PREDICTABLE, non_voters=NON_VOTERS) as started:
        yield started


@pytest.fixture
def voting_run(tmp_path):
    """As `plain_run`, but both hubs vote, so a restart needs their agreement."""
    with LocalRun(tmp_path / "run", LocalRun.PREDICTABLE) as started:
        yield started


@pytest.fixture(params=["plain", "default"])
def any_run(request, tmp_path):
    """One hub, with the settings of `plain_run` and then with no settings at all."""
    hub = LocalRun.PREDICTABLE if request.param == "plain" else ""
    with LocalRun(tmp_path / "run", hub, regions=["north"]) as started:
        yield started
