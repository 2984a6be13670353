"""A disk that takes the journal's small writes, and no step."""

import resource
import subprocess

import pytest
from command import REGIONS, eventually, objects
from hubs import Hubs
from known_bug import known_bug
from test_watching import get

# A write past a file's limit then gets an error.
WITHOUT_SIGNAL = ("sh", "-c", "trap '' XFSZ; exec \"$@\"", "sh")


def test_a_disk_that_refuses_only_payloads_is_unhealthy_until_it_takes_them(tmp_path):
    with Hubs(tmp_path, "beat = 0.2\nwan_bits = 32") as hubs:
        hubs.serve_all("north", "east")
        west = hubs.serve("west", under=WITHOUT_SIGNAL)
        address = eventually(lambda: hubs.status("west").get("metrics_address"))
        limits = resource.getrlimit(resource.RLIMIT_FSIZE)
        resource.prlimit(west.pid, resource.RLIMIT_FSIZE, (400_000, limits[1]))
        hubs.site("oslo", "north", values=200_000)
        hubs.advance("north")
        eventually(lambda: ".part: File too large" in get(address, "/healthz")[1])
        assert get(address, "/healthz")[0] == 503
        assert not hubs.status("west")["voting"]

        resource.prlimit(west.pid, resource.RLIMIT_FSIZE, limits)
        hubs.advance("west")
        eventually(lambda: get(address, "/healthz")[0] == 200)


def test_a_hub_is_not_counted_as_a_vote_while_a_workers_disk_refuses_payloads(tmp_path):
    with Hubs(tmp_path, "beat = 0.2\nwan_bits = 32", stripes=2) as hubs:
        hubs.serve_all("north", "east")
        hubs.serve("west")
        worker = hubs.serve("west", 1, under=WITHOUT_SIGNAL)
        eventually(lambda: hubs.status("west").get("voting"))
        limits = resource.getrlimit(resource.RLIMIT_FSIZE)
        resource.prlimit(worker.pid, resource.RLIMIT_FSIZE, (200_000, limits[1]))
        hubs.site("oslo", "north", values=200_000)
        eventually(lambda: "File too large" in hubs.status("west").get("waiting_for", ""))
        west = hubs.status("west")
        assert "machine 1, with stripe 1," in west["waiting_for"]
        assert not west["voting"]
        seconds = [line[:19] for line in hubs.log("west@1").splitlines() if "can't store" in line]
        assert len(seconds) == len(set(seconds)) > 0, "at most one line a second"

        resource.prlimit(worker.pid, resource.RLIMIT_FSIZE, limits)
        eventually(lambda: hubs.status("west").get("voting"))


def limit_files(hubs, most_bytes):
    hard = resource.getrlimit(resource.RLIMIT_FSIZE)[1]
    for region in REGIONS:
        resource.prlimit(hubs.processes[region].pid, resource.RLIMIT_FSIZE, (most_bytes, hard))


@pytest.fixture
def stopping(tmp_path):
    """All hubs are asked to stop, while no disk takes the step of north's last work."""
    with Hubs(tmp_path, "beat = 0.2\nwan_bits = 32") as hubs:
        for region in REGIONS:
            hubs.serve(region, under=WITHOUT_SIGNAL)
        hubs.site("oslo", "north", values=200_000)
        for region in REGIONS:
            hubs.advance(region)
        limit_files(hubs, 400_000)
        for region in REGIONS:
            hubs.logs(region, "File too large")
        for region in REGIONS:
            hubs.processes[region].terminate()
        yield hubs


def test_a_stop_on_full_disks_loses_no_work_if_room_is_made_meanwhile(stopping):
    tries = stopping.log("north").count("can't store")
    eventually(lambda: stopping.log("north").count("can't store") > tries)
    limit_files(stopping, resource.getrlimit(resource.RLIMIT_FSIZE)[0])
    assert [stopping.processes[region].wait(120) for region in REGIONS] == [0] * len(REGIONS)
    receipted = {each["delta"] for each in stopping.events("oslo", "receipt") if each["delta"]}
    stopping.serve_all()
    stopping.advance("north")
    judgements = (
        one for entry in objects("ledger", stopping.folder) for one in entry["judgements"]
    )
    assert receipted <= {one["delta"] for one in judgements if one["verdict"] == "applied"}


def test_a_stop_on_full_disks_ends_soon(stopping):
    """Of all three hubs, since one that loses its leader ends sooner."""
    with known_bug("a stop waits about 90 s for room", subprocess.TimeoutExpired):
        for region in REGIONS:
            stopping.processes[region].wait(10)
