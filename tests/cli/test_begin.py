"""`headwater begin`, in a new run and by mistake in one that has begun."""

import shutil

import pytest
from command import REGIONS, eventually, objects, output, refusal
from hubs import Hubs


class CarelessHubs(Hubs):
    """Its operator has copies of the permit and of the first disks, so only the hubs' roll call
    stands between a mistake and a second history."""

    def first_disks(self):
        self.permit = (self.folder / "permit-to-begin").read_text()
        super().first_disks()
        for region in self.regions:
            shutil.copytree(self.home(region) / "data", self.root / "first" / region)

    def find_permit(self):
        (self.folder / "permit-to-begin").write_text(self.permit)

    def put_first_disk_back(self, region):
        shutil.copytree(self.root / "first" / region / region, self.home(region) / "data" / region)


def empty(hubs, *regions):
    """Leaves those hubs as new machines would be."""
    for region in regions:
        shutil.rmtree(hubs.home(region))
        for machine in hubs.machines(region):
            shutil.rmtree(hubs.root / f"{machine}.run", ignore_errors=True)
        hubs.give(region)


def digests(hubs, region):
    return [entry["digest"] for entry in objects("ledger", hubs.folder, "--region", region)]


def waits_for(hubs, region, text):
    eventually(lambda: text in hubs.status(region).get("waiting_for", ""))


def test_a_new_run_with_a_hub_that_does_not_vote_begins(tmp_path):
    with CarelessHubs(
        tmp_path, "beat = 0.3", regions=(*REGIONS, "south"), non_voters=["south"]
    ) as hubs:
        empty(hubs, *hubs.regions)
        hubs.find_permit()
        hubs.serve_all()
        assert "sites may join" in output("begin", hubs.folder, "--timeout-s=100")
        assert not (hubs.folder / "permit-to-begin").exists()
        hubs.site("oslo", "south")
        hubs.advance("south")


def test_voters_that_get_their_first_disks_late_begin_once_the_others_are_up(tmp_path):
    late = ("south", "polar")
    with CarelessHubs(tmp_path, "beat = 0.3", regions=(*REGIONS, *late), non_voters=late) as hubs:
        empty(hubs, "north", "east")
        hubs.serve_all("north", "east")
        for region in ("north", "east"):
            waits_for(hubs, region, "recovery")
            hubs.stop(region)
            empty(hubs, region)
            hubs.put_first_disk_back(region)
            hubs.serve(region)
        hubs.site("oslo", "north")
        waits_for(hubs, "north", "the first start needs to hear from west, south, polar")
        hubs.serve_all("west", *late)
        for region in hubs.regions:
            hubs.advance(region)
        eventually(lambda: hubs.status("west").get("voting"))


def test_a_run_is_not_begun_again_while_its_holder_waits_for_a_machine(tmp_path):
    """South answers `status`, but hasn't read its disk."""
    shape = {"stripes": 2, "regions": (*REGIONS, "south"), "non_voters": ["south"]}
    with CarelessHubs(tmp_path, "beat = 0.3", **shape) as hubs:
        hubs.begin("north", watched="south")
        hubs.kill(*hubs.processes)
        empty(hubs, *REGIONS)
        hubs.find_permit()
        hubs.serve_all(*REGIONS)
        hubs.serve("south")
        waits_for(hubs, "north", "headwater begin")
        waits_for(hubs, "south", "stripe 1")
        eventually(lambda: "hear from south" in refusal("begin", hubs.folder, "--timeout-s=3"))
        assert eventually(lambda: hubs.status("north"))["ledger_size"] == 0

        hubs.serve("south", 1)
        assert "has begun already" in refusal("begin", hubs.folder, "--timeout-s=100")


def test_a_run_is_not_begun_again_while_a_hub_that_may_hold_it_is_away(tmp_path):
    """Empty disks know only the cluster file's voters, and south may have got a vote since."""
    with CarelessHubs(tmp_path, regions=(*REGIONS, "south"), non_voters=["south"]) as hubs:
        hubs.begin("north", watched="south")
        hubs.kill("oslo", "south", *REGIONS)
        hubs.find_permit()
        for region in REGIONS:
            shutil.rmtree(hubs.home(region) / "data")
            shutil.rmtree(tmp_path / f"{region}.run")
            hubs.serve(region)
        eventually(lambda: "headwater begin" in hubs.status("north").get("waiting_for", ""))
        eventually(lambda: "but for south" in refusal("begin", hubs.folder, "--timeout-s=1"))
        assert eventually(lambda: hubs.status("north"))["ledger_size"] == 0

        hubs.serve("south")
        assert "has begun already" in refusal("begin", hubs.folder, "--timeout-s=100")


def test_former_voters_that_get_their_first_disks_back_follow_the_run(tmp_path):
    newcomers, former = ("south", "polar"), ("east", "west")
    with CarelessHubs(
        tmp_path, "beat = 0.3", regions=(*REGIONS, *newcomers), non_voters=newcomers
    ) as hubs:
        hubs.begin("north")
        for comes, goes in zip(newcomers, former, strict=True):
            hubs.advance(comes)
            output("promote", hubs.folder, "--region", comes)
            output("demote", hubs.folder, "--region", goes)
        before = objects("ledger", hubs.folder, "--region=north")
        hubs.kill(*former)
        for region in former:
            shutil.rmtree(hubs.home(region))
            shutil.rmtree(tmp_path / f"{region}.run")
            hubs.give(region)
            hubs.put_first_disk_back(region)
        hubs.serve_all(*former)
        for region in former:
            hubs.advance(region)
            after = objects("ledger", hubs.folder, "--region", region)
            assert after[len(before) - 1]["digest"] == before[-1]["digest"]


def test_a_majority_of_first_disks_that_hears_no_other_hub_begins_no_second_history(tmp_path):
    with CarelessHubs(tmp_path, "beat = 0.3") as hubs:
        hubs.begin("north")
        before = digests(hubs, "north")
        hubs.kill(*hubs.processes)
        for region in ("east", "west"):
            empty(hubs, region)
            hubs.put_first_disk_back(region)
            hubs.serve(region)
        hubs.site("lima", "east")
        waits_for(hubs, "east", "the first start needs to hear from north")
        assert eventually(lambda: hubs.status("east"))["ledger_size"] == 0
        hubs.serve("north")
        waits_for(hubs, "east", "recovery can't finish")
        sizes = lambda: {hubs.status(region).get("ledger_size") for region in REGIONS}  # noqa: E731
        eventually(lambda: len(sizes()) == 1)
        assert not eventually(lambda: hubs.status("east"))["voting"]
        assert before
        assert digests(hubs, "north")[: len(before)] == before


@pytest.mark.parametrize("first_disk", [False, True])
@pytest.mark.parametrize("stripes", [1, 2])
def test_no_run_begins_over_the_copy_of_a_spare_or_a_worker(tmp_path, stripes, first_disk):
    with CarelessHubs(tmp_path, "beat = 0.3", stripes, 2 - stripes, regions=["north"]) as hubs:

        def is_refused(reason):
            if first_disk:
                return waits_for(hubs, "north", reason)
            return eventually(lambda: reason in refusal("begin", hubs.folder, "--timeout-s=2"))

        def clear(machine):
            hubs.kill(machine)
            shutil.rmtree(hubs.home("north") / "data" / machine)

        hubs.begin("north")
        if hubs.spares:
            hubs.serve("north", 1)
            hubs.logs("north@1", "is warm")
        hubs.kill("oslo", "north@1")
        clear("north")
        hubs.find_permit()
        if first_disk:
            hubs.put_first_disk_back("north")
            hubs.serve("north", 1)
            eventually(lambda: hubs.status("north").get("machine") == 1)
        hubs.serve("north")
        if not first_disk:
            if hubs.spares:
                is_refused("needs to hear from machine 1 of north")
            hubs.serve("north", 1)
        is_refused("is left on machine 1 of north")
        waits_for(hubs, "north", "is left on machine 1 of north")

        clear("north@1")
        hubs.serve("north", 1)
        if not first_disk:
            eventually(
                lambda: "is left on" not in hubs.status("north").get("waiting_for", "is left on")
            )
            output("begin", hubs.folder, "--timeout-s=100")
        hubs.site("lima", "north")
        hubs.advance("north")


def test_no_second_history_begins_while_only_a_spare_that_is_down_has_the_run(tmp_path):
    with Hubs(tmp_path, "beat = 0.3", stripes=2, spares=1, regions=["north"]) as hubs:
        hubs.begin("north")
        hubs.kill(*hubs.processes)
        empty(hubs, "north")
        # The operator takes the spare for one that isn't set up yet.
        file = hubs.folder / "cluster.toml"
        file.write_text(file.read_text().rpartition("[[region.machine]]")[0])
        hubs.give("north")
        for folder in (hubs.folder, hubs.home("north")):
            assert "init DIR --again" in refusal("begin", folder, "--offline")
        hubs.serve_all()
        waits_for(hubs, "north", "recovery can't finish")
        for folder in (hubs.folder, hubs.home("north")):
            assert "init DIR --again" in refusal("begin", folder)
        assert hubs.status("north")["ledger_size"] == 0


def test_a_spare_that_was_down_while_first_disks_were_put_back_keeps_its_copies(tmp_path):
    with CarelessHubs(tmp_path, "beat = 0.3", stripes=2, spares=1, regions=["north"]) as hubs:
        data = hubs.home("north") / "data"
        hubs.begin("north")
        hubs.serve("north", 2)
        for stripe in (0, 1):
            hubs.logs("north@2", f"its copy of stripe {stripe} is warm")
        hubs.kill(*hubs.processes)
        before = {file.name for file in data.glob("north@2/copy-*/payloads/*.sealed")}
        for machine in hubs.machines("north"):
            shutil.rmtree(data / machine)
            shutil.copytree(tmp_path / "first/north" / machine, data / machine)
        hubs.serve_all()
        hubs.site("lima", "north")
        hubs.advance("north")

        (tmp_path / "north@2.log").unlink()
        hubs.serve("north", 2)
        for stripe in (0, 1):
            hubs.logs("north@2", f"its copy of stripe {stripe} is warm")
            assert f"its copy of stripe {stripe} is of another history" in hubs.log("north@2")
        kept = {file.name for file in data.glob("north@2/other-run-*/payloads/*.sealed")}
        assert kept == before != set()
