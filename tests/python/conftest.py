import pytest
from local_run import LocalRun


@pytest.fixture
def run(tmp_path):
    """Running hubs of a new run, with no model yet."""
    with LocalRun(tmp_path / "run") as started:
        yield started


@pytest.fixture(params=["plain", "default"])
def any_run(request, tmp_path):
    """One hub, with plain averaging and then with no settings at all."""
    hub = LocalRun.PLAIN if request.param == "plain" else ""
    with LocalRun(tmp_path / "run", hub, regions=["north"]) as started:
        started.is_plain = request.param == "plain"
        yield started
