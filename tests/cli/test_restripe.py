"""`headwater restripe`: a drained run goes on with another number of stripes."""

import re
import shutil

import pytest
from command import REGIONS, eventually, objects, output, refusal
from headwater_lab.running.ports import reserve_ports
from hubs import Hubs

VALUES = 200_000


def set_stripes(hubs, stripes):
    """Gives every folder the cluster file of the same run with other machines."""
    draft = hubs.root / f"draft-{stripes}" / hubs.folder.name
    port = reserve_ports(3 * stripes * len(REGIONS))[0]
    regions = (f"--region={name}" for name in REGIONS)
    output("init", draft, "--base-port", port, "--stripes", stripes, *regions)
    run = re.search("^run = .*", (hubs.folder / "cluster.toml").read_text(), re.MULTILINE)[0]
    text = re.sub("^run = .*", run, (draft / "cluster.toml").read_text(), flags=re.MULTILINE)
    for folder in (hubs.folder, *(hubs.root / region for region in REGIONS)):
        (folder / "cluster.toml").write_text(text)
    hubs.stripes = stripes


def disks(hubs, region):
    return sorted((hubs.root / region / "data").glob(f"{region}*"))


@pytest.mark.parametrize(("before", "after"), [(1, 3), (3, 2)])
def test_a_drained_run_goes_on_with_other_stripes(tmp_path, before, after):
    with Hubs(tmp_path, "beat = 0.5\ncheckpoint_every = 3", stripes=before) as hubs:
        hubs.serve_all()
        hubs.site("oslo", "north", values=VALUES)
        hubs.advance("north", 4)
        output("pin", hubs.folder, 3)
        output("drain", hubs.folder)
        ledger = objects("ledger", hubs.folder)
        hubs.stop("oslo")
        for process in hubs.processes.values():
            process.terminate()
        assert not any(process.wait(120) for process in hubs.processes.values())
        [old] = objects("verify", *disks(hubs, "north"))

        def restripe(region, folders):
            return ("restripe", tmp_path / region, *folders, "--out", tmp_path / region / "new")

        assert "first set the new number" in refusal(*restripe("north", disks(hubs, "north")))
        set_stripes(hubs, after)
        assert "restripe" in refusal("serve", tmp_path / "north", "--region=north")
        if before > 1:
            assert "holds stripe 2" in refusal(*restripe("north", disks(hubs, "north")[:2]))
        for region in REGIONS:
            command = restripe(region, disks(hubs, region))
            assert old["digest"] in output(*command)
            assert "exists" in refusal(*command)
            shutil.rmtree(tmp_path / region / "data")
            (tmp_path / region / "new").rename(tmp_path / region / "data")
        [new] = objects("verify", *disks(hubs, "north"))
        assert (new["ok"], new["stripes"], new["digest"]) == (True, after, old["digest"])

        hubs.serve_all()
        eventually(lambda: all(hubs.status(r).get("version") == old["version"] for r in REGIONS))
        assert objects("ledger", hubs.folder)[: len(ledger)] == ledger
        hubs.site("bergen", "north", values=VALUES)
        for region in REGIONS:
            hubs.advance(region, 4)
        output("restore", hubs.folder, 3)
