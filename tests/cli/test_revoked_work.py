"""No work that came with a revoked credential reaches a version, and a renewal costs none."""

import shutil

import pytest
from command import call, eventually, objects, output, refusal
from earlier_start import EarlierStart
from headwater_lab.running.ports import reserve_ports
from hubs import Hubs

SETTINGS = "beat = 0.2"


class CutHubs(Hubs):
    """North has the site oslo, and can be cut off from the other hubs and from the operator."""

    def cut(self):
        """All addresses move, but for north's own file."""
        self.kill("east", "west")
        for region in self.regions:
            site_port = self.site_port(region)
            for port, unused in zip((site_port - 1, site_port), reserve_ports(2), strict=True):
                self.edit(f':{port}"', f':{unused}"')
        self.give("east", "west")
        self.serve_all("east", "west")

    def revoke(self, *holder):
        eventually(lambda: call("status", self.folder, "--region=east").returncode == 0)
        assert "not confirmed by north" in refusal("revoke", self.folder, *holder, "--timeout-s=3")

    def reach_north(self):
        shutil.copy(self.home("north") / "cluster.toml", self.folder)

    def heal(self):
        self.kill("east", "west")
        self.give("east", "west")
        self.serve_all("east", "west")

    def verdicts(self):
        entries = objects("ledger", self.folder, "--region=east", "--from=1")
        return {each["verdict"] for entry in entries for each in entry["judgements"]}


def account(hubs, site):
    return next((each for each in objects("members", hubs.folder) if each.get("site") == site), {})


def train(hubs, site, receipts=10):
    first = len(hubs.events(site, "receipt"))
    eventually(lambda: len(hubs.events(site, "receipt")) >= first + receipts)


@pytest.mark.parametrize("older", [False, True], ids=["revoked", "thief-of-a-renewed-site"])
def test_no_work_is_applied_that_a_cut_off_hub_took_from_a_revoked_holder(tmp_path, older):
    with CutHubs(tmp_path, SETTINGS) as hubs:
        hubs.begin("north")
        stolen = shutil.copy(hubs.issue("gone", "north"), tmp_path / "stolen.pem")
        hubs.cut()
        if older:
            hubs.issue("gone", "north")
        hubs.revoke("--region=north", "--site=gone", *["--older"] * older)
        hubs.reach_north()
        thief = hubs.site("gone", "north", stolen)
        train(hubs, "gone")
        hubs.heal()
        assert eventually(thief.poll) == 1
        assert eventually(lambda: account(hubs, "gone"))["applied_tokens"] == 0
        assert "refused_revoked" in hubs.verdicts()
        before = account(hubs, "oslo")["applied_tokens"]
        eventually(lambda: account(hubs, "oslo")["applied_tokens"] > before)
        assert account(hubs, "gone")["applied_tokens"] == 0


def test_a_revocation_without_a_majority_keeps_the_work_out(tmp_path):
    with Hubs(tmp_path, SETTINGS) as hubs:
        hubs.begin("north")
        hubs.kill("east", "west")
        site = hubs.site("gone", "north")
        train(hubs, "gone")
        assert (
            "north: in force" in call("revoke", hubs.folder, "--region=north", "--site=gone").stdout
        )
        assert eventually(site.poll) == 1
        hubs.serve_all("east", "west")
        assert eventually(lambda: account(hubs, "gone"))["applied_tokens"] == 0
        hubs.advance("north")


@pytest.mark.parametrize("days", [10, 365], ids=["proved-on-its-connection", "dials-again"])
def test_a_renewal_during_a_cut_costs_no_work(tmp_path, days):
    with CutHubs(tmp_path, SETTINGS) as hubs:
        hubs.serve_all()
        hubs.site("oslo", "north", hubs.issue("oslo", "north", f"--days={days}"))
        hubs.advance("north")
        hubs.cut()
        train(hubs, "oslo")
        hubs.issue("oslo", "north")
        hubs.revoke("--region=north", "--site=oslo", "--older")
        hubs.reach_north()
        if days == 10:
            eventually(lambda: "ends on" not in str(hubs.status("north")["cluster"]["notes"]))
        hubs.heal()
        hubs.advance("north", 10)
        assert hubs.verdicts() == {"applied"}
        assert account(hubs, "oslo")["refused_tokens"] == 0


def test_a_run_of_an_earlier_release_keeps_its_sites_credentials_but_no_shared_one(tmp_path):
    with Hubs(tmp_path, SETTINGS, options=["--run=old"], regions=["north"]) as hubs:
        start = EarlierStart(hubs)
        shared = start.issue(hubs.folder / "credentials/site-north.pem", "OU=site/L=north")
        own = start.issue(tmp_path / "oslo.pem", "OU=site/L=north/CN=oslo")
        hubs.serve_all()
        hubs.site("oslo", "north", own)
        hubs.site("bergen", "north")
        for site in ("oslo", "bergen"):
            train(hubs, site, 1)
        assert eventually(hubs.site("alias", "north", shared).poll) == 1
        assert "headwater issue DIR --region north --site NAME" in hubs.log("alias")
        assert "shared, so void" in output("credentials", hubs.folder)
