"""Changes to the cluster file of a run that goes on, with real processes on loopback."""

import os

import pytest
from command import REGIONS, call, eventually, objects, output, refusal
from hubs import Hubs
from test_commands import init

SOUTH = len(REGIONS)


class Run(Hubs):
    """Each region reads a copy of the operator's file, so they can learn of a change in turn."""

    def train(self, region):
        credential = self.credential(f"{region}-site", region)
        self.site(f"{region}-site", region, credential, values=200_000)

    def add_south(self):
        output("add-region", self.folder, "--region=south", "--budget-mbit-s=500")
        self.give("south")
        self.serve_all("south")
        self.train("south")

    def ledger(self):
        return objects("ledger", self.folder, "--region", "north")

    def verdicts(self, region):
        judgements = (each for entry in self.ledger() for each in entry["judgements"])
        return {j["delta"]: j["verdict"] for j in judgements if j["delta"].startswith(f"{region}/")}

    def grants(self):
        return [grant["region"] for entry in self.ledger() for grant in entry["grants"]]

    def receipted(self, site):
        return {receipt["delta"] for receipt in self.events(site, "receipt")} - {None}

    def verdict(self, delta):
        return objects("ledger", self.folder, "--region", "north", "--delta", delta)[0]["verdict"]


@pytest.fixture(params=[1, 2], ids=["whole", "striped"])
def run(tmp_path, request):
    with Run(tmp_path, "beat = 0.3", request.param) as made:
        made.serve_all()
        made.train("north")
        made.advance("north")
        yield made


def test_a_region_joins_as_hubs_learn_of_it_and_leaves_with_its_last_work_applied(run):
    run.add_south()
    run.logs("south", "its cluster file lacks 'south'")
    assert "cluster file lists south" in output("status", run.folder, "--region=north")
    for region in REGIONS:
        assert not run.verdicts(SOUTH)
        run.give(region)
        run.logs(region, "'south' is added")
        run.advance("north")
    eventually(lambda: len(run.verdicts(SOUTH)) > 5)
    run.advance("south")

    assert "this folder's" not in output("status", run.folder)
    output("remove-region", run.folder, "--region=south")
    output("budget", run.folder, "--region=east", "--mbit-s=900")
    uncopied = output("status", run.folder)
    assert "cluster file removes south" in uncopied
    assert "east: this folder's cluster file gives it 900 Mbit/s" in uncopied
    run.give("south", *REGIONS)
    for name in run.machines("south"):
        assert run.processes[name].wait(120) == 0
    assert run.processes["south-site"].wait(120) == 1
    run.logs("south-site", 'region "south" was removed')
    for key in ("hub-south.pem", "sites/south/south-site.pem"):
        for words in (["export", run.root / "model"], ["ledger"], ["drain"]):
            chosen = ("--credentials", run.folder / "credentials" / key)
            refused = call(words[0], run.folder, *words[1:], *chosen)
            assert refused.returncode == 1
            assert 'region "south" was removed' in refused.stdout + refused.stderr
    eventually(lambda: run.grants().count(SOUTH) == 2)
    run.advance("north")
    # What it trained before every hub knew it may be stale by then, as after a cut.
    assert run.receipted("south-site") <= set(run.verdicts(SOUTH))
    assert list(run.verdicts(SOUTH).values())[-1] == "applied"
    assert sorted(run.grants()) == [0, 1, 2, SOUTH, SOUTH], "no hub started again"
    assert "was removed" in refusal("serve", run.root / "south", "--region=south")
    assert run.status("north")["waiting_for"] == ""


def test_a_removed_region_that_lacks_the_file_is_named_and_the_run_is_not_called_drained(run):
    run.add_south()
    run.give(*REGIONS)
    eventually(lambda: len(run.verdicts(SOUTH)) > 2)
    output("remove-region", run.folder, "--region=south")
    run.give(*REGIONS)
    call("drain", run.folder, "--wait-s=1")
    eventually(lambda: "this folder's" not in output("status", run.folder))
    eventually(lambda: all(run.status(region)["drained"] for region in REGIONS))

    def is_named(*options):
        return "south: it is removed, but still takes part" in output(
            "status", run.folder, *options
        )

    assert is_named("--region=north")
    for region in REGIONS:  # A hub's picture of the run may be a second older than north's.
        assert run.status(region)["cluster"]["state"] != "drained"
        eventually(lambda region=region: is_named(f"--region={region}"))
    assert is_named()
    run.give("south")
    for region in REGIONS:
        eventually(lambda region=region: run.status(region)["cluster"]["state"] == "drained")
        assert "still takes part" not in output("status", run.folder, f"--region={region}")
    assert "still takes part" not in output("status", run.folder)


def test_revoke_reaches_a_removed_region_that_still_takes_part(run):
    run.add_south()
    run.give(*REGIONS)
    eventually(lambda: run.verdicts(SOUTH))
    output("remove-region", run.folder, "--region=south")
    assert "south: in force" in output("revoke", run.folder, "--region=south", "--site=south-site")
    assert run.processes["south-site"].wait(120) == 1
    run.kill(*run.machines("south"))
    assert "south: it is removed, and" in output("revoke", run.folder)


def test_a_dead_region_is_removed_and_disks_take_the_longer_list(run):
    assert "regions are 0 to 2" in refusal("ledger", run.folder, "--delta", f"{SOUTH}/1/1")
    run.add_south()
    run.give(*REGIONS)
    eventually(lambda: len(run.verdicts(SOUTH)) > 2)
    run.kill(*run.machines("south"))
    assert run.verdict(f"{SOUTH}/1/9999") == "pending"
    output("remove-region", run.folder, "--region=south")
    run.give(*REGIONS)
    eventually(lambda: run.verdict(f"{SOUTH}/1/9999") != "pending")
    assert "pending" not in {run.verdict(delta) for delta in run.receipted("south-site")}

    for region in REGIONS:
        run.kill(*run.machines(region))
        run.serve_all(region)
        run.advance(region)


def test_a_hub_takes_a_budget_and_runs_on_with_a_bad_file(run):
    output("budget", run.folder, "--region=north", "--mbit-s=40")
    run.edit("# round_steps = 2", "round_steps = 3")
    run.give("north")
    eventually(lambda: run.status("north")["budget_mbit_s"] == 40)
    eventually(lambda: "round_steps" in run.status("north")["refused_change"])
    assert run.status("east")["budget_mbit_s"] == 1000
    run.advance("north")

    good = (run.folder / "cluster.toml").read_text().replace("round_steps = 3", "")
    for bad, cause in (
        (good.replace('"east"', '"far"'), "number 2 must stay 'east'"),
        (good + "[", "not valid TOML"),
    ):
        (run.root / "north/cluster.toml").write_text(bad)
        eventually(lambda cause=cause: cause in run.status("north")["refused_change"])
        run.advance("north")
    (run.root / "north/cluster.toml").write_text(good)
    eventually(lambda: run.status("north")["refused_change"] == "")
    assert sorted(run.grants()) == [0, 1, 2]


@pytest.mark.parametrize(
    ("words", "expected"),
    [
        (["budget", "--mbit-s=0"], "budget_mbit_s"),
        (["budget", "--mbit-s=nan"], "budget_mbit_s"),
        (["budget", "--region=south", "--mbit-s=1"], "its regions are north, east, west"),
        (["add-region", "--region=east", "--budget-mbit-s=1"], "unlike every other"),
        (["add-region", "--region=../x", "--budget-mbit-s=1"], "must be a quoted name"),
        (["add-region", "--region=x=a,b", "--budget-mbit-s=1"], "has 2 hosts"),
        (["remove-region", "--region=east"], "can't tell whether"),
    ],
)
def test_a_refused_change_writes_nothing(tmp_path, words, expected):
    init(tmp_path)
    before = {file: file.read_bytes() for file in tmp_path.rglob("*.*")}
    assert expected in refusal(words[0], tmp_path, *words[1:])
    assert {file: file.read_bytes() for file in tmp_path.rglob("*.*")} == before


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a file away")
def test_an_edit_by_root_leaves_the_file_to_the_hubs_user(tmp_path):
    output("init", tmp_path, "--region=north")
    file = tmp_path / "cluster.toml"
    os.chown(file, 123, 456)
    file.chmod(0o640)
    output("budget", tmp_path, "--mbit-s=5")
    facts = file.stat()
    assert (facts.st_uid, facts.st_gid, facts.st_mode & 0o777) == (123, 456, 0o640)
