"""Changes of voters in runs whose disks were written before voters could change."""

import ctypes
import shutil
import struct
from pathlib import Path

import numpy as np
import pytest
from command import eventually, objects, output
from headwater_lab.running.rot import flip
from hubs import SharingHubs
from local_run import step_until
from open_site import OpenSite

STORED = Path(__file__).resolve().parent / "stored"
ORIGIN, REGION, ALL, MARK, SPACER = -6, -2, -3, -2, -7  # Tags, as in docs/internals/formats.md.
SECTOR = 4096
# The run's name, its regions, the shapes of its tensors, and its buffers.
RUNS = {
    "format-1": ("lab-1", ["oslo", "tokyo", "lima"], {"marks": (5, 640), "noise": 8800}, []),
    "format-2": (
        "test",
        ["north", "south", "west"],
        {"w": (24, 40), "slow": 200, "mean": 8},
        ["mean"],
    ),
    "format-3": (
        "test",
        ["north", "south"],
        {"w": (4, 128), "rare": 384, "slow": 20, "mean": 8, "count": 1},
        ["mean", "count"],
    ),
}


class Digest(ctypes.Structure):
    _fields_ = (("low", ctypes.c_uint64), ("high", ctypes.c_uint64))

    @staticmethod
    def of(data):
        function = ctypes.CDLL("libxxhash.so.0").XXH3_128bits
        function.restype = Digest
        return function(data, ctypes.c_size_t(len(data)))

    def stored(self):
        return struct.pack("<QQ", self.high, self.low)


def records(data):
    at = 16
    while at < len(data):
        tag, length = struct.unpack_from("<qQ", data, at)
        at += 40 + length
        yield tag, data[at - length : at]


def relabel(file, bodies, name=""):
    """Replaces the bodies with those tags. The file's format and all other records stay."""
    data = file.read_bytes()
    salt = Digest.of(data[:8]).low ^ Digest.of(name.encode()).low
    with file.open("wb") as out:
        out.write(data[:16])
        for tag, old in records(data):
            body = bytes(SECTOR - out.tell() % SECTOR) if tag == SPACER else bodies.get(tag, old)
            header = struct.pack("<qQ", tag, len(body)) + Digest.of(body).stored()
            out.write(header + struct.pack("<Q", Digest.of(header).low ^ salt) + body)


def install(stored, disk, run, region):
    """Only one hub's disk was kept, and no key. So a copy gets this region and this authority."""
    origin = dict(records((disk / "ledger.hw").read_bytes()))[ORIGIN]
    mark = Digest.of(Digest.of(run.encode()).stored() + Digest.of(origin).stored())
    shutil.rmtree(disk)
    shutil.copytree(stored, disk)
    for file in disk.glob("*.hw"):
        relabel(file, {ORIGIN: origin, REGION: region.encode()})
    for file in (disk / "payloads").iterdir():
        relabel(file, {MARK: mark.stored()}, file.stem)


@pytest.mark.parametrize("name", RUNS)
def test_a_new_region_is_promoted_and_its_vote_carries_the_run(tmp_path, name):
    run, regions, shapes, buffers = RUNS[name]
    [stored] = objects("verify", STORED / name)
    with SharingHubs(tmp_path, "beat = 0.3", regions=regions, options=[f"--run={run}"]) as hubs:

        def entries(region):
            found = objects("ledger", tmp_path, "--region", region, "--from", 1)
            return [each["digest"] for each in found]

        for region in regions:
            install(STORED / name, tmp_path / "data" / region, run, region)
            [copy] = objects("verify", tmp_path / "data" / region)
            assert copy["ok"], copy["problems"]
        hubs.serve_all()
        eventually(lambda: all(hubs.status(r).get("digest") == stored["digest"] for r in regions))
        old = entries(regions[0])
        assert len(old) >= stored["ledger_size"]

        output("add-region", tmp_path, "--region=polar", "--budget-mbit-s=1000")
        for region in regions:
            hubs.logs(region, "'polar' is added")
        hubs.serve("polar")
        output("promote", tmp_path, "--region=polar", "--timeout-s=100")
        eventually(lambda: hubs.status("polar").get("voting"))

        # The change must be read back from the disks, and no majority is left without polar.
        hubs.kill(*hubs.processes)
        hubs.serve_all(*regions[1:], "polar")
        model = {
            key: np.zeros(shape, np.int64 if key == "count" else np.float32)
            for key, shape in shapes.items()
        }
        site = OpenSite(
            model,
            buffers=buffers,
            name="new",
            hub=hubs.site_addresses("polar")[0],
            credentials=hubs.issue("new", "polar"),
        )

        def step():
            model[next(iter(model))] += 1e-3
            site.step(100)

        try:
            step_until(lambda: site.version.number >= stored["version"] + 3, step)
        finally:
            site.close()
        new = eventually(lambda: entries("polar"))
        assert new[: len(old)] == old
        hubs.serve(regions[0])
        eventually(lambda: entries(regions[0])[: len(new)] == new)
    for region in (*regions, "polar"):
        [found] = objects("verify", tmp_path / "data" / region)
        assert found["ok"], found["problems"]


@pytest.mark.parametrize("regions", [["north"], ["north", "south"]], ids=["alone", "with-a-peer"])
def test_an_upgrade_leaves_a_disk_alone_that_it_cannot_replay(tmp_path, regions):
    with SharingHubs(tmp_path, regions=regions, options=["--run=test"]) as hubs:
        for region in regions:
            install(STORED / "format-4", disk := tmp_path / "data" / region, "test", region)
            for file in disk.glob("*.hw"):
                relabel(file, {ALL: ", ".join(regions).encode()})
            (disk / "regions").unlink()
            flip(disk / "chapters/000000.hw", 20_000)
        before = {file: file.read_bytes() for file in disk.rglob("*.hw")}
        hub = hubs.serve(region)
        eventually(lambda: hub.poll() is not None or hubs.status(region).get("ledger_size"))
        assert {file: file.read_bytes() for file in disk.rglob("*.hw")} == before
        assert "run the release that wrote it" in hubs.log(region)
