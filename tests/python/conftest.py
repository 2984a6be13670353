import pytest
from local_run import LocalRun


@pytest.fixture
def run(tmp_path):
    """Running hubs of a new run, with no model yet."""
    with LocalRun(tmp_path / "run") as started:
        yield started
