"""Runs that have one name, one authority and one backup still take nothing of each other."""

import random
import re
import shutil
import tomllib

import pytest
from backups import STORED, back_up, digest_of_export
from command import call, eventually, objects, output, refusal
from hubs import Hubs, SharingHubs

SETTINGS = "beat = 0.2"


def cluster_file(folder):
    return tomllib.loads((folder / "cluster.toml").read_text())


def files_in(folder):
    return {file: file.read_bytes() for file in folder.rglob("*") if file.is_file()}


def after(trunk):
    """The options of `init` for a run that goes on from the trunk's backup."""
    return ("--from-backup", trunk.root / "backups", "--credentials-from", trunk.folder)


@pytest.fixture
def trunk(tmp_path):
    options = ["--budget-mbit-s=50"]
    with SharingHubs(tmp_path / "trunk", SETTINGS, options=options, regions=["north"]) as hubs:
        hubs.begin("north")
        yield hubs


def test_a_second_run_from_one_backup_refuses_every_disk_of_the_first(trunk, tmp_path):
    saved = back_up(trunk.folder, trunk.root / "backups")
    trunk.kill(*trunk.processes)
    with SharingHubs(tmp_path / "first", SETTINGS, 2, 1, after(trunk), ["north"]) as first:
        first.begin("north")
        first.serve("north", 2)
        first.logs("north@2", "is warm")
    with SharingHubs(tmp_path / "second", SETTINGS, 2, 1, after(trunk), ["north"]) as second:
        for number in range(2):
            name = second.machine("north", number)
            own, aside = second.folder / "data" / name, tmp_path / name
            own.rename(aside)
            shutil.copytree(first.folder / "data" / name, own)
            assert eventually(second.serve("north", number).poll) == 1
            assert "is from another run" in second.log(name)
            shutil.rmtree(own)
            aside.rename(own)
        forgotten = shutil.copytree(first.folder / "data/north@2", second.folder / "data/north@2")
        before = files_in(forgotten)
        second.serve_all("north")
        spare = second.serve("north", 2)
        assert digest_of_export(second.folder) == saved.digest
        assert eventually(spare.poll) == 1
        assert "is from another run" in second.log("north@2")
        assert files_in(forgotten) == before


def was_told(hubs, site, text):
    return any(text in event["line"] for event in hubs.events(site, "log"))


def test_no_disk_is_served_once_the_run_has_been_started_over(tmp_path):
    with Hubs(tmp_path, SETTINGS, regions=["north", "east"], non_voters=["east"]) as hubs:
        hubs.begin("east")
        output("init", hubs.folder, "--again")
        hubs.give(*hubs.regions)
        hubs.logs("east", "in this start of the run")
        hubs.kill(*hubs.processes)
        assert eventually(hubs.serve("east").poll) == 1
        assert "from an earlier start" in hubs.log("east")

        for region in hubs.regions:
            shutil.rmtree(hubs.home(region) / "data")
        hubs.serve_all()
        output("begin", hubs.folder, "--timeout-s=100")
        hubs.site("oslo", "east", hubs.credential("oslo", "east"))
        hubs.advance("east")


def test_a_cut_off_machine_whose_files_are_all_of_an_earlier_start_serves_nobody(tmp_path):
    with Hubs(tmp_path, SETTINGS, regions=["north", "east"], non_voters=["east"]) as hubs:
        hubs.begin("east")
        hubs.kill(*hubs.processes)
        snapshot = shutil.copytree(hubs.home("east"), tmp_path / "snapshot")
        hubs.start_over()
        shutil.rmtree(hubs.home("east"))
        snapshot.rename(hubs.home("east"))
        hubs.serve("east")
        hubs.site("late", "east")
        eventually(
            lambda: was_told(hubs, "late", "different starts") or hubs.events("late", "model")
        )
        assert not hubs.events("late", "model")
        words = tmp_path / "model", "--region=east", "--allow-old", "--timeout-s=2"
        assert "different starts" in refusal("export", hubs.folder, *words)


def test_a_machine_with_only_its_disk_admits_a_site_after_a_reboot_in_a_cut(tmp_path):
    with Hubs(tmp_path, SETTINGS, regions=["north", "east"], non_voters=["east"]) as hubs:
        hubs.begin("east")
        hubs.kill(*hubs.processes)
        shutil.rmtree(tmp_path / "east.run")
        assert {file.name for file in hubs.home("east").iterdir()} == {
            "cluster.toml",
            "credentials",
            "data",
        }
        hubs.serve("east")
        hubs.site("late", "east")
        eventually(lambda: hubs.events("late", "model"))


@pytest.mark.parametrize("late", ["east", "north@1"])
def test_a_machine_of_another_start_takes_no_part(tmp_path, late):
    with Hubs(tmp_path, SETTINGS, spares=1, regions=["north", "east"], non_voters=["east"]) as hubs:
        hubs.begin("north")
        hubs.kill("east")
        shutil.rmtree(hubs.home("east") / "data")
        output("init", hubs.folder, "--again")
        region, _, number = late.partition("@")
        hubs.give(region)
        hubs.serve(region, int(number or 0))
        hubs.logs(late, "different starts")


def test_only_sites_and_readers_are_carried_into_a_run_from_a_backup(trunk, tmp_path):
    def ask(run, credential):
        return call("history", run.folder, "--credentials", credential, "--timeout-s=2")

    output("issue", trunk.folder, "--reader=judge")
    back_up(trunk.folder, trunk.root / "backups")
    with SharingHubs(tmp_path / "new", SETTINGS, options=after(trunk), regions=["north"]) as new:
        new.serve_all()
        new.site("oslo", "north", trunk.root / "oslo.pem")
        new.advance("north")
        assert ask(new, trunk.folder / "credentials/readers/judge.pem").returncode == 0
        for file in ("operator.pem", "hub-north.pem"):
            assert "different starts" in ask(new, trunk.folder / "credentials" / file).stderr
        assert "different starts" in ask(trunk, new.credential("bergen", "north")).stderr


def test_no_credential_is_carried_over_a_backup_of_release_0_3(tmp_path):
    output("init", tmp_path / "old", "--region=north")
    init = ("init", tmp_path / "new", "--region=north", "--from-backup", STORED)
    assert "Leave out --credentials-from" in refusal(*init, "--credentials-from", tmp_path / "old")
    assert not (tmp_path / "new").exists()
    assert "has no quarantines" in output(*init)


@pytest.mark.parametrize("seed", range(3))
def test_a_credential_of_the_old_run_works_unless_revoked_or_left_out(trunk, tmp_path, seed):
    """The new run is made from a copy of the folder that knows of no revocation, and its hubs get
    nothing but the cluster file, their credentials and the backup."""
    draw, others = random.Random(seed), ["east", "south", "west"]
    for region in others:
        output("add-region", trunk.folder, "--region", region, "--budget-mbit-s=50")
    sites = [(region, name) for region in ["north", *others] for name in ("a", "b")]
    for region, name in sites:
        trunk.issue(name, region)
    old_copy = tmp_path / "old-copy"
    shutil.copytree(trunk.folder / "credentials", old_copy / "credentials")
    shutil.copy(trunk.folder / "cluster.toml", old_copy)
    revoked = {("north", draw.choice("ab")), *draw.sample(sites, 2)}
    for region, name in revoked:
        said = call("revoke", trunk.folder, "--region", region, "--site", name).stdout
        assert "north: in force" in said
    any_site = ("--credentials", trunk.root / "oslo.pem", "--region=north")
    back_up(trunk.folder, trunk.root / "backups", *any_site)
    trunk.kill(*trunk.processes)

    regions = ["north", draw.choice(others)]
    options = ("--from-backup", trunk.root / "backups", "--credentials-from", old_copy)
    with Hubs(tmp_path / "new", SETTINGS, options=options, regions=regions) as new:
        shutil.copytree(new.folder / "first-backup", new.home("north") / "first-backup")
        new.serve_all()
        eventually(lambda: call("history", new.folder, "--region=north").returncode == 0)
        holders = objects("credentials", new.folder)
        assert {each["region"] for each in holders} == {"", "north", *others}
        for holder in holders:
            asked = call("history", new.folder, "--region=north", "--credentials", holder["file"])
            if holder["region"] not in ["", *regions]:
                assert "has no region" in asked.stderr, holder
            elif (holder["region"], holder["name"]) in revoked:
                assert "was revoked" in asked.stderr, holder
            else:
                assert asked.returncode == 0, holder
            assert (asked.returncode == 0) == (holder["state"] == "valid"), holder


def test_a_region_that_was_left_out_can_be_revoked_before_it_comes_back(trunk, tmp_path):
    output("add-region", trunk.folder, "--region=west", "--budget-mbit-s=50")
    kept, gone = trunk.issue("kept", "west"), trunk.issue("gone", "west")
    back_up(trunk.folder, trunk.root / "backups")
    with SharingHubs(tmp_path / "new", SETTINGS, options=after(trunk), regions=["north"]) as new:
        new.begin("north")
        assert "has no region" in refusal("revoke", new.folder, "--region=wets", "--hub")
        output("revoke", new.folder, "--region=west", "--site=gone")
        output("add-region", new.folder, "--region=west", "--budget-mbit-s=50")

        def ask(file):
            return call("history", new.folder, "--credentials", file)

        eventually(lambda: ask(kept).returncode == 0)
        assert "was revoked" in ask(gone).stderr


def test_a_new_region_of_a_branch_has_no_power_in_the_main_run(trunk, tmp_path):
    back_up(trunk.folder, trunk.root / "backups")
    output("init", tmp_path / "branch", "--region=lima", *after(trunk))
    credential = tmp_path / "branch/credentials/hub-lima.pem"
    assert "different starts" in refusal("pin", trunk.folder, 1, "--credentials", credential)


def test_no_command_takes_a_hub_of_a_sibling_run_for_its_own(trunk, tmp_path):
    back_up(trunk.folder, trunk.root / "backups")
    with SharingHubs(tmp_path / "new", SETTINGS, options=after(trunk), regions=["north"]) as new:
        new.begin("north")
        for number, (own, other) in enumerate([(new, trunk), (trunk, new)]):
            folder = tmp_path / f"misled-{number}"
            shutil.copytree(own.folder / "credentials", folder / "credentials")
            text = (own.folder / "cluster.toml").read_text()
            addresses = (*own.site_addresses("north"), *other.site_addresses("north"))
            (folder / "cluster.toml").write_text(text.replace(*addresses))
            for command, *words in [
                ["status"],
                ["ledger"],
                ["export", folder / "model", "--allow-old"],
                ["backup", folder / "backups", "--allow-old"],
                ["pin", 1],
                ["drain", "--wait-s=1"],
                ["vouch", "--region=north"],
                ["revoke"],
            ]:

                def is_refused(words=(command, folder, *words)):
                    done = call(*words, "--timeout-s=1")
                    assert done.returncode != 0, words
                    return re.search(
                        "now has another run|different starts", done.stdout + done.stderr
                    )

                eventually(is_refused)


def test_a_backup_has_the_hubs_cluster_file_though_its_own_folder_is_old(trunk, tmp_path):
    old = tmp_path / "old"
    shutil.copytree(trunk.folder / "credentials", old / "credentials")
    shutil.copy(trunk.folder / "cluster.toml", old)
    output("add-region", trunk.folder, "--region=west", "--budget-mbit-s=50")
    output("remove-region", trunk.folder, "--region=west")
    trunk.edit("[hub]\n", "[hub]\nown_share = 0.5\n")
    trunk.stop("north")
    trunk.serve("north")
    trunk.advance("north")
    trunk.edit("own_share = 0.5", "own_share = 0.25")  # It waits for a restart.
    trunk.edit('name = "north"\n', 'name = "north"\ncaps = { "oslo" = 1e9 }\n')
    trunk.logs("north", "has the caps")
    back_up(old, tmp_path / "backups")
    init = ("init", tmp_path / "new", "--from-backup", tmp_path / "backups")
    assert "was removed" in refusal(*init, "--credentials-from", old, "--region=west")
    said = output(*init, "--region=north", "--credentials-from", trunk.folder)
    assert "beat, caps of north; see" in said
    assert f"own_share, caps of north; see {trunk.folder}" in said
    assert cluster_file(tmp_path / "new")["hub"]["own_share"] == 0.5


def test_a_hub_does_not_start_with_a_damaged_revocation_in_its_cluster_file(trunk, tmp_path):
    output("revoke", trunk.folder, "--region=north", "--site=oslo")
    back_up(trunk.folder, trunk.root / "backups")
    with SharingHubs(tmp_path / "new", SETTINGS, options=after(trunk), regions=["north"]) as new:
        new.edit("site north oslo ", "site south oslo ")
        assert eventually(new.serve("north").poll) == 1
        assert "`revoked`, line 1 is not a revocation" in new.log("north")


def test_a_backup_starts_no_run_in_the_folder_of_another(trunk, tmp_path):
    back_up(trunk.folder, trunk.root / "backups")
    output("init", tmp_path / "live", "--region=north")
    before = cluster_file(tmp_path / "live")
    assert "name a new folder" in refusal("init", tmp_path / "live", *after(trunk)[:2])
    assert cluster_file(tmp_path / "live") == before

    output("init", tmp_path / "new", "--region=north", *after(trunk))
    before = cluster_file(tmp_path / "new")
    shutil.rmtree(tmp_path / "new/first-backup")
    output("init", tmp_path / "new", *after(trunk))
    assert cluster_file(tmp_path / "new") == before
    assert (tmp_path / "new/first-backup/backup.hw").exists()


def test_regions_keep_their_budgets_and_every_other_difference_is_named(trunk, tmp_path):
    output("add-region", trunk.folder, "--region=west", "--budget-mbit-s=7")
    trunk.logs("north", "'west' is added")
    back_up(trunk.folder, trunk.root / "backups")

    def init(name, *options):
        regions = ("--region=west", "--region=north", "--region=lima")
        said = output("init", tmp_path / name, *regions, *after(trunk), *options)
        return [each["budget_mbit_s"] for each in cluster_file(tmp_path / name)["region"]], said

    budgets, said = init("same")
    assert budgets == [7, 50, 1000]
    assert "0.3.0" not in said
    assert "other values of beat, replica of west, budget_mbit_s of lima;" in said
    budgets, said = init("given", "--budget-mbit-s=50")
    assert budgets == [50, 50, 50]
    assert "other values of beat, budget_mbit_s of west, replica of west;" in said
