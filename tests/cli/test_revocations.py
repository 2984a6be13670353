"""A revocation or a removal holds on every machine for good, and a renewal restarts nothing."""

import re
import shutil
import signal

import pytest
from command import BIN, call, eventually, objects, output, refusal
from headwater_lab.running.ports import reserve_ports
from hubs import Hubs
from test_watching import get

GONE = ("--region=north", "--site=gone")


def revoke(hubs):
    """Returns the void credential."""
    credential = hubs.issue("gone", "north")
    eventually(lambda: call("revoke", hubs.folder).returncode == 0)
    output("revoke", hubs.folder, *GONE)
    return credential


def assert_stays_out(hubs, credential):
    (hubs.root / "gone.log").unlink(missing_ok=True)
    site = hubs.site("gone", "north", credential)
    eventually(lambda: site.poll() is not None or hubs.events("gone", "model"))
    assert not hubs.events("gone", "model")
    assert "was revoked" in hubs.log("gone")


def flip(file):
    text = bytearray(file.read_bytes())
    text[len(text) // 2] ^= 1
    file.write_bytes(text)


def lose_lists(hubs, machine="north"):
    for copy in ("revoked", "revoked.copy"):
        (hubs.home("north") / "data" / machine / copy).unlink()


def assert_admits_nobody(hubs, void):
    """The ledger may have told north of that one, but it may have lost other lines."""
    asked = ("status", hubs.folder, "--region=north", "--timeout-s=1", "--credentials")
    assert "is damaged" in call(*asked, hubs.credential("sound", "north")).stdout
    assert re.search("is damaged|was revoked", call(*asked, void).stdout)


def notes(hubs, region):
    return str(hubs.status(region).get("cluster", {}).get("notes"))


@pytest.fixture
def lone(tmp_path):
    with Hubs(tmp_path, "beat = 0.2", regions=["north"]) as hubs:
        hubs.serve_all()
        yield hubs


def test_a_spare_has_every_revocation_that_was_confirmed(tmp_path):
    with Hubs(tmp_path, "beat = 0.2\ntakeover_s = 2", spares=1) as hubs:
        hubs.begin("north")
        assert "not confirmed by north, east, west" in refusal("revoke", hubs.folder)
        for region in hubs.regions:
            hubs.serve(region, 1)
        credential = revoke(hubs)
        hubs.kill("north")
        assert_stays_out(hubs, credential)
        eventually(lambda: hubs.status("north").get("machine") == 1)
        hubs.advance("north")


def test_a_hub_that_was_down_gets_the_revocations_when_it_returns(tmp_path):
    with Hubs(tmp_path, "beat = 0.2") as hubs:
        hubs.begin("east", watched="north")
        hubs.kill("north")
        credential = hubs.issue("gone", "north")
        assert "not confirmed by north" in refusal("revoke", hubs.folder, *GONE)
        hubs.serve("north")
        assert_stays_out(hubs, credential)


def test_a_site_stays_out_after_starting_over_if_it_was_revoked(lone):
    revoke(lone)
    lone.stop("north")
    lone.start_over()
    assert [each["state"] for each in objects("credentials", lone.folder) if each["name"]] == [
        "of another start"
    ]


def test_a_damaged_list_is_mended_and_admits_nobody_meanwhile(lone):
    disk = lone.home("north") / "data/north"
    credential = revoke(lone)
    lone.stop("north")
    output("verify", disk)
    flip(disk / "revoked")
    assert "revoked fails its checksum" in call("verify", disk).stdout
    assert call("verify", disk).returncode == 1
    lone.serve_all()
    assert_stays_out(lone, credential)
    output("revoke", lone.folder)
    lone.stop("north")
    output("verify", disk)

    for copy in ("revoked", "revoked.copy"):
        flip(disk / copy)
    for _ in range(2):
        lone.kill("north")
        lone.serve_all()
        eventually(lambda: "list of revocations is damaged" in notes(lone, "north"))
    assert_admits_nobody(lone, credential)
    output("revoke", lone.folder)
    assert_stays_out(lone, credential)
    lone.site("oslo", "north")
    lone.advance("north")


def test_a_hub_that_has_lost_both_lists_admits_nobody_until_it_has_one(lone):
    credential = revoke(lone)
    lone.stop("north")
    lose_lists(lone)
    lone.serve_all()
    eventually(lambda: "revoked is missing" in notes(lone, "north"))
    assert_admits_nobody(lone, credential)
    output("revoke", lone.folder)
    assert_stays_out(lone, credential)


def test_a_hub_that_has_lost_both_lists_is_not_mended_by_one_that_missed_a_revocation(tmp_path):
    with Hubs(tmp_path, "beat = 0.2") as hubs:
        hubs.begin("west")
        hubs.kill("west")
        credential = hubs.issue("gone", "north")
        assert "not confirmed by west" in refusal("revoke", hubs.folder, *GONE)
        hubs.kill("north", "east")
        lose_lists(hubs)
        hubs.serve_all("north", "west")
        hubs.advance("north", 10)
        assert_admits_nobody(hubs, credential)
        hubs.serve("east")
        assert_stays_out(hubs, credential)


@pytest.mark.parametrize("stripes", [1, 2], ids=["head", "worker"])
def test_commands_pass_over_a_hub_that_has_lost_both_lists(tmp_path, stripes):
    with Hubs(tmp_path, "beat = 0.2", stripes) as hubs:
        hubs.begin("east")
        hubs.issue("gone", "north")
        output("revoke", hubs.folder, *GONE)
        last = hubs.machines("north")[-1]
        hubs.kill(last, *hubs.machines("west"))
        lose_lists(hubs, last)
        hubs.serve("north", stripes - 1)
        hubs.advance("north")
        export = ("export", hubs.folder, tmp_path / "model")
        for _ in range(12):
            output("members", hubs.folder)
            output(*export, "--allow-old")
        output(*export)
        assert "is damaged" in refusal(*export, "--region=north", "--timeout-s=3")

        address = hubs.status("north")["metrics_address"]
        eventually(lambda: "is damaged" in get(address, "/readyz")[1])
        assert get(address, "/readyz")[0] == 503
        hubs.serve_all("west")
        eventually(lambda: get(address, "/readyz")[0] == 200)
        output(*export, "--region=north")


def test_an_operator_can_only_look_at_a_hub_that_has_lost_both_lists(lone):
    lone.site("oslo", "north")
    lone.advance("north")
    void = shutil.copy(lone.folder / "credentials/operator.pem", lone.root)
    output("revoke", lone.folder, "--operator")
    output("issue", lone.folder, "--operator")
    lone.stop("north")
    lose_lists(lone)
    lone.serve_all()
    eventually(lambda: lone.status("north").get("version"))
    for words in (["drain", "--wait-s=0"], ["export", lone.root / "model"]):
        for more, cause in (([], "is damaged"), (["--credentials", void], "was revoked")):
            done = call(words[0], lone.folder, *words[1:], *more, "--timeout-s=1")
            assert (done.returncode, cause in done.stdout + done.stderr) == (1, True)
    assert not lone.status("north")["drained"]


def test_a_hub_keeps_its_credential_when_a_revoked_one_is_put_back(lone):
    file = lone.home("north") / "credentials/hub-north.pem"
    older = file.read_text()
    lone.site("oslo", "north")
    lone.advance("north")
    output("issue", lone.folder, "--region=north", "--hub")
    lone.give("north")
    lone.logs("north", "took a new credential")
    output("revoke", lone.folder, "--region=north", "--hub", "--older")
    file.write_text(older)
    shutil.copy(lone.folder / "credentials/revoked", file.parent)
    assert [one["state"] for one in objects("credentials", lone.home("north"))] == ["revoked"]
    eventually(lambda: f"it ignores {file}" in notes(lone, "north"))
    lone.advance("north")


def test_a_folder_that_lacks_a_region_confirms_no_revocation_and_no_drain(lone, tmp_path):
    second = shutil.copytree(lone.folder, tmp_path / "second")
    output("add-region", lone.folder, "--region=south", "--budget-mbit-s=100")
    lone.give("north", "south")
    lone.serve("south")
    eventually(lambda: lone.status("south").get("leader"))
    assert "lacks machines of south" in refusal("revoke", second, "--reader=lost", "--elsewhere")
    assert "lacks machines of south" in refusal("drain", second)
    # The run can't come to rest while south works.
    lone.site("lima", "south")
    lone.advance("north")
    assert "lacks machines of south" in refusal("drain", second, "--wait-s=5")
    assert not lone.status("north")["drained"]
    # That leaves the folder with no operator's credential to ask the hubs with.
    assert "lacks machines of south" in refusal("revoke", second, "--operator")


def test_a_new_machine_admits_nobody_until_another_has_given_it_the_list(tmp_path):
    with Hubs(tmp_path, "beat = 0.2") as hubs:
        hubs.begin("east", watched="north")
        credential = revoke(hubs)
        hubs.kill(*hubs.regions)
        shutil.rmtree(hubs.home("north") / "data")
        hubs.serve("north")
        eventually(lambda: hubs.status("north").get("run"))
        asked = ("--region=north", "--credentials", credential, "--timeout-s=5")
        assert "who is revoked" in call("status", hubs.folder, *asked).stdout
        hubs.serve_all("east", "west")
        assert_stays_out(hubs, credential)


def test_revoke_hands_every_hub_the_lines_that_it_learns_from_another(tmp_path):
    with Hubs(tmp_path, "beat = 0.2", regions=["north", "east"]) as hubs:
        for region, other in (("north", "east"), ("east", "north")):
            file, port = hubs.home(region) / "cluster.toml", hubs.site_port(other) - 1
            file.write_text(file.read_text().replace(f':{port}"', f':{reserve_ports(1)[0]}"'))
        second = shutil.copytree(hubs.folder, tmp_path / "second")
        credential = hubs.issue("gone", "north")
        east = hubs.serve("east")
        eventually(lambda: "east: in force" in call("revoke", hubs.folder, *GONE).stdout)
        hubs.serve("north")
        eventually(lambda: hubs.status("north").get("run"))
        east.send_signal(signal.SIGSTOP)
        words = ("revoke", second, "--reader=lost", "--elsewhere", "--timeout-s=100")
        command = hubs.start("revoke", BIN / "headwater", *words)
        hubs.logs("north", "in force for 1 holders")
        east.send_signal(signal.SIGCONT)
        assert command.wait(120) == 0
        asked = ("--region=north", "--credentials", credential, "--timeout-s=1")
        assert "was revoked" in call("status", hubs.folder, *asked).stdout


def test_a_list_of_an_earlier_release_holds(lone):
    disk = lone.home("north") / "data/north"
    credential = revoke(lone)
    lone.stop("north")
    shutil.copy(lone.folder / "credentials/revoked", disk)
    (disk / "revoked.copy").unlink()
    output("verify", disk)
    lone.serve_all()
    assert_stays_out(lone, credential)
    lone.site("oslo", "north")
    lone.advance("north")


def test_only_a_folder_that_knows_of_a_revocation_issues_past_it(lone, tmp_path):
    """So no date lets a credential pass for a later one, as a fast clock's would."""
    other = shutil.copytree(lone.folder, tmp_path / "other")
    revoke(lone)
    output("issue", other, *GONE)
    credential = other / "credentials/sites/north/gone.pem"
    assert_stays_out(lone, credential)
    output("revoke", other)
    output("issue", other, *GONE)
    lone.site("gone", "north", credential)
    lone.advance("north")


def test_a_hub_refuses_to_start_with_a_file_that_forgets_a_region(lone):
    file = lone.home("north") / "cluster.toml"
    without = file.read_text()
    output("add-region", lone.folder, "--region=south", "--budget-mbit-s=100")
    added = (lone.folder / "cluster.toml").read_text()
    output("remove-region", lone.folder, "--region=south")
    lone.stop("north")
    lone.give("north")
    lone.serve_all()
    lone.site("oslo", "north")
    lone.advance("north")
    lone.stop("north")
    for slip in (without, added, file.read_text().replace("south", "lima")):
        file.write_text(slip)
        assert "'south', which was removed" in refusal("serve", file.parent, "--region=north")
    lone.give("north")
    lone.serve_all()
    lone.advance("north")


def test_a_hub_refuses_a_file_that_drops_a_region_with_books(lone):
    file = lone.home("north") / "cluster.toml"
    without = file.read_text()
    output("add-region", lone.folder, "--region=south", "--budget-mbit-s=100")
    lone.give("north", "south")
    lone.serve("south")
    lone.site("oslo", "south")
    eventually((lone.home("north") / "data/north/regions").exists)
    lone.kill(*lone.processes)
    for slip in (without, file.read_text().replace("south", "lima")):
        file.write_text(slip)
        assert "is 'south'" in refusal("serve", file.parent, "--region=north")


def test_a_slip_that_the_other_hubs_refused_may_be_put_right(tmp_path):
    with Hubs(tmp_path, "beat = 0.2") as hubs:
        hubs.call_roll()
        output("add-region", hubs.folder, "--region=lima", "--budget-mbit-s=100")
        hubs.give(*hubs.regions)
        file = hubs.home("west") / "cluster.toml"
        file.write_text(file.read_text().replace('"lima"', '"limma"'))
        hubs.serve_all()
        hubs.logs("west", "held up")
        assert "refused the hub of 'north'" in hubs.log("west")
        hubs.stop("west")
        hubs.give("west")
        west = hubs.serve("west")
        eventually(lambda: west.poll() is not None or hubs.status("west").get("voting"))
        assert west.poll() is None, hubs.log("west")


def test_a_slip_that_no_other_hub_refused_may_be_put_right(lone):
    eventually(lambda: lone.status("north").get("voting"))
    lone.stop("north")
    output("add-region", lone.folder, "--region=lima", "--budget-mbit-s=100")
    lone.give("north")
    file = lone.home("north") / "cluster.toml"
    file.write_text(file.read_text().replace('"lima"', '"limma"'))
    lone.serve_all()
    lone.site("oslo", "north")
    lone.advance("north", 10)
    lone.stop("north")
    lone.give("north")
    north = lone.serve("north")
    eventually(lambda: north.poll() is not None or lone.status("north").get("voting"))
    assert north.poll() is None, lone.log("north")


def test_a_striped_hub_renews_its_credential_without_a_restart(tmp_path):
    with Hubs(tmp_path, "beat = 0.2", stripes=2, regions=["north", "east"]) as hubs:
        hub = ("--region=north", "--hub")
        output("issue", hubs.folder, *hub, "--days=20")
        hubs.give("north")
        hubs.serve_all()
        hubs.site("oslo", "north", hubs.issue("oslo", "north", "--days=10"))
        hubs.advance("north")
        assert 'site "oslo" of "north" ends on' in notes(hubs, "north").replace("\\", "")
        eventually(lambda: notes(hubs, "east").count("ends on") == 3)

        hubs.issue("oslo", "north")
        output("issue", hubs.folder, *hub)
        hubs.give("north")
        eventually(lambda: "ends on" not in notes(hubs, "east"))
        output("revoke", hubs.folder, *hub, "--older")
        hubs.advance("north", 10)
        grants = [grant for entry in objects("ledger", hubs.folder) for grant in entry["grants"]]
        assert [grant["incarnation"] for grant in grants] == [1, 1]


def test_credentials_fails_on_a_file_that_a_hub_would_refuse(lone, tmp_path):
    home, file = lone.home("north"), lone.home("north") / "credentials/hub-north.pem"
    output("init", tmp_path / "draft", "--region=north")
    assert "valid" in output("credentials", home)
    eventually(lambda: lone.status("north").get("recovered"))
    for wrong in (tmp_path / "draft/credentials/hub-north.pem", lone.issue("oslo", "north")):
        shutil.copy(wrong, file)
        assert str(file) in refusal("credentials", home)
        eventually(lambda: f"it ignores {file}" in notes(lone, "north"))
    lone.give("north")
    output("credentials", home)
    eventually(lambda: "it ignores" not in notes(lone, "north"))


@pytest.mark.parametrize("how", ["trained there", "joined later", "issued later"])
def test_a_site_refuses_a_revoked_hub(lone, tmp_path, how):
    def refuses():
        return any("was revoked" in event["line"] for event in lone.events("oslo", "log"))

    lone.kill("north")
    stolen = shutil.copytree(lone.home("north"), tmp_path / "stolen")
    lone.serve_all()
    credential = lone.issue("oslo", "north")
    eventually(lambda: call("revoke", lone.folder).returncode == 0)
    if how == "trained there":
        lone.site("oslo", "north", credential)
        lone.advance("north")
    output("issue", lone.folder, "--region=north", "--hub")
    lone.give("north")
    output("revoke", lone.folder, "--region=north", "--hub", "--older")
    if how == "joined later":
        lone.site("oslo", "north", credential)
    if how == "issued later":
        lone.issue("oslo", "north")
    else:
        lone.advance("north")
        assert not refuses()
    lone.kill(*lone.processes)

    runtime = ("--runtime", tmp_path / "stolen.run")
    lone.start("stolen", BIN / "headwater", "serve", stolen, "--region=north", *runtime)
    models = len(lone.events("oslo", "model"))
    lone.site("oslo", "north", credential)
    eventually(lambda: refuses() or len(lone.events("oslo", "model")) > models)
    assert refuses()


def test_a_revoked_hub_tells_its_sites_until_it_has_a_new_credential(lone):
    lone.site("oslo", "north")
    lone.advance("north")
    assert "has the list, but" in call("revoke", lone.folder, "--region=north", "--hub").stdout
    eventually(lambda: any("was revoked" in each["line"] for each in lone.events("oslo", "log")))
    output("issue", lone.folder, "--region=north", "--hub")
    lone.give("north")
    lone.advance("north")


def test_revoking_the_older_credentials_brings_no_void_one_back(lone, tmp_path):
    lone.issue("gone", "north")
    other = shutil.copytree(lone.folder, tmp_path / "other")
    lone.issue("gone", "north")
    output("issue", other, *GONE)
    eventually(lambda: call("revoke", lone.folder).returncode == 0)
    output("revoke", lone.folder, *GONE, "--older")
    void = other / "credentials/sites/north/gone.pem"
    assert_stays_out(lone, void)
    assert "void itself" in refusal("revoke", other, *GONE, "--older")
    assert_stays_out(lone, void)
    lone.site("gone", "north", tmp_path / "gone.pem")
    lone.advance("north")
