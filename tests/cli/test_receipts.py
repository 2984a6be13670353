"""What a site is told that leaves, with no time of its own, while its hub hears no other."""

import signal

import pytest
from command import REGIONS, eventually
from hubs import SufferingHub


@pytest.fixture
def cluster(tmp_path):
    with SufferingHub(tmp_path, 1, 0) as made:
        made.train()
        yield made


def signal_others(cluster, which):
    for name in REGIONS[1:]:
        cluster.processes[name].send_signal(which)


def members(cluster):
    lists = [each["members"] for each in cluster.events("bergen", "model") if "members" in each]
    return lists[-1] if lists else []


def leave_while_cut_off(cluster):
    """Returns once the hub has taken the last update."""
    cluster.waits_for("there is no leader")
    cluster.site("bergen", "north")
    eventually(lambda: len(members(cluster)) == 2)
    cluster.processes["oslo"].terminate()
    eventually(lambda: members(cluster) == ["bergen"])


def test_a_cut_off_hub_confirms_the_last_work_only_once_a_version_holds_it(cluster):
    signal_others(cluster, signal.SIGSTOP)
    leave_while_cut_off(cluster)
    last = cluster.events("oslo", "update")[-1]["update"]
    eventually(lambda: cluster.events("oslo", "receipt")[-1]["last_update"] == last)
    assert not cluster.events("oslo", "leave")
    signal_others(cluster, signal.SIGCONT)
    [left] = eventually(lambda: cluster.events("oslo", "leave"))
    assert left["ok"], left


def test_a_cut_off_hub_never_confirms_last_work_that_the_run_has_left_behind(cluster):
    cluster.site("riga", "east")
    cluster.signal(0, signal.SIGSTOP)
    too_late = cluster.status("east")["version"] + 45
    eventually(lambda: cluster.status("east")["version"] > too_late)
    cluster.kill("riga", *REGIONS[1:])
    cluster.signal(0, signal.SIGCONT)
    leave_while_cut_off(cluster)
    cluster.serve_all(*REGIONS[1:])
    [left] = eventually(lambda: cluster.events("oslo", "leave"))
    assert "stale" in left["error"]
