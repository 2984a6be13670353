"""A version that a reader holds stays, whatever happens to the hub's machines."""

import random
import shutil

import numpy as np
import pytest
from command import call, eventually
from headwater import HeadwaterError, Reader
from hubs import SharingHubs
from known_bug import known_bug

SETTINGS = "beat = 0.1\ncheckpoint_every = 4\nhistory = 0\ntakeover_s = 2"


def reader_of(hubs):
    return Reader(",".join(hubs.site_addresses("north")), hubs.root / "oslo.pem", timeout_s=60)


def await_versions(hubs):
    """Enough for a hub to be rid of a version that nobody holds."""
    first = eventually(lambda: hubs.status("north").get("version"))
    eventually(lambda: (hubs.status("north").get("version") or 0) >= first + 16)


def assert_same(held, before):
    np.testing.assert_equal(held.arrays(), before)


@pytest.mark.parametrize("stripes", [1, 2])
def test_a_hold_outlasts_stops_crashes_and_reboots(tmp_path, stripes):
    dice = random.Random(stripes)
    with SharingHubs(tmp_path, SETTINGS, stripes=stripes) as hubs:
        hubs.begin("north")
        with reader_of(hubs) as reader, reader.hold() as held:
            before = held.arrays()
            for fault in dice.sample(["stop", "crash", "reboot"], 3):
                stripe = dice.randrange(stripes)
                name = hubs.machine("north", stripe)
                (hubs.stop if fault == "stop" else hubs.kill)(name)
                if fault == "reboot":
                    shutil.rmtree(tmp_path / f"{name}.run")
                hubs.serve("north", stripe)
                await_versions(hubs)
                assert_same(held, before)


def test_a_version_goes_once_its_reader_has_not_come_back(tmp_path):
    with SharingHubs(tmp_path, SETTINGS, regions=["north"]) as hubs:
        hubs.begin("north")
        with reader_of(hubs) as reader, reader.hold() as held:
            words = ("export", hubs.folder, tmp_path / "out", "--version", held.number)
            await_versions(hubs)
            hubs.kill("north")
        hubs.serve("north")
        await_versions(hubs)
        assert call(*words).returncode == 0
        eventually(lambda: "doesn't hold" in call(*words).stderr)


@pytest.mark.parametrize(("stripes", "lost"), [(1, 0), (2, 1)])
def test_a_hold_outlasts_a_takeover_by_a_spare_that_came_later(tmp_path, stripes, lost):
    with SharingHubs(tmp_path, SETTINGS, stripes=stripes, spares=1) as hubs:
        hubs.begin("north")
        with reader_of(hubs) as reader, reader.hold() as held:
            before = held.arrays()
            await_versions(hubs)
            hubs.serve("north", stripes)
            hubs.logs(f"north@{stripes}", f"its copy of stripe {lost} is warm")
            await_versions(hubs)
            hubs.kill(hubs.machine("north", lost))
            hubs.logs(f"north@{stripes}", f"holding stripe {lost}")
            await_versions(hubs)
            assert_same(held, before)


def test_a_hold_outlasts_a_takeover_by_a_spare_without_a_copy(tmp_path):
    with SharingHubs(tmp_path, SETTINGS, spares=1) as hubs:
        hubs.begin("north")
        with reader_of(hubs) as reader, reader.hold() as held:
            await_versions(hubs)
            hubs.kill("north")
            hubs.serve("north", 1)
            await_versions(hubs)
            with known_bug("only the lost machine had that version", HeadwaterError):
                held.arrays()
