import pytest
from headwater_lab.running.ports import releasing_ports


@pytest.fixture(autouse=True)
def _own_ports():
    """All tests together need more ports than there are. A module's fixtures keep theirs."""
    with releasing_ports():
        yield


def pytest_collection_modifyitems(items):
    """The lab's runs take minutes. Begun last, they would keep the suite waiting for one worker."""
    items.sort(key=lambda item: item.path.name != "test_runs.py")
