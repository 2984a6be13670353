"""`headwater members`, and the fates that sites are told, through the crash of a hub."""

import time
from collections import Counter

from backups import STORED, ShapedRun, back_up
from command import REGIONS, eventually, objects, output, refusal
from hubs import Hubs, SharingHubs


def tokens_by_fate(hubs, site):
    sent = {each["update"]: each["tokens"] for each in hubs.events(site, "update")}
    tokens = Counter()
    for fate in hubs.events(site, "fate"):
        for update in range(fate["first_update"], fate["last_update"] + 1):
            tokens[fate["verdict"]] += sent.pop(update)
    return tokens, sent


def test_the_books_are_what_the_sites_were_told(tmp_path):
    home = REGIONS[0]
    with Hubs(tmp_path, "beat = 1.0") as hubs:
        hubs.serve_all()
        for name in ("stays", "leaves"):
            hubs.site(name, home)
        eventually(lambda: hubs.events("leaves", "fate"))
        hubs.stop("leaves")
        hubs.advance(home, 2)

        # Without a majority, what the hub takes from now on is lost with it.
        for region in REGIONS[1:]:
            hubs.processes[region].kill()
        taken = len(hubs.events("stays", "receipt"))
        eventually(lambda: len(hubs.events("stays", "receipt")) > taken + 5)
        hubs.processes[home].kill()
        for region in REGIONS:
            hubs.processes[region].wait()
        between = int(time.time()) + 1
        eventually(lambda: time.time() > between)
        hubs.serve_all()
        eventually(lambda: tokens_by_fate(hubs, "stays")[0]["refused_closed"])
        hubs.advance(home, 3)
        output("drain", hubs.folder)

        books = {line["site"]: line for line in objects("members", hubs.folder)}
        shown = {site["name"]: site["tokens"] for site in hubs.status(home)["sites"]}
        applied = books["stays"]["applied_tokens"]
        eventually(lambda: tokens_by_fate(hubs, "stays")[0]["applied"] == applied)
        told, untold = tokens_by_fate(hubs, "stays")
        assert shown["stays"] == applied
        assert books["stays"]["refused_tokens"] == told["refused_stale"]
        assert [books[name]["hub_restarts"] for name in ("stays", "leaves")] == [1, 1]
        assert "north's hub restarted 1 time" in output("members", hubs.folder)
        assert len(untold) <= 1, "only the update that the drain turned away has no fate"
        sent = sum(each["tokens"] for each in hubs.events("leaves", "update"))
        assert books["leaves"]["applied_tokens"] == sent

        moment = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(between))
        before = objects("members", hubs.folder, "--until", moment)
        after = objects("members", hubs.folder, "--since", moment)
        assert [line["site"] for line in before + after] == ["leaves", "stays", "stays"]
        assert [line["hub_restarts"] for line in before + after] == [0, 0, 1]
        assert before[1]["applied_tokens"] + after[0]["applied_tokens"] == applied
        assert f"  {applied}  " in output("members", hubs.folder, "--since", "2020-01-01")
        assert "2027-03-01" in refusal("members", hubs.folder, "--since", "yesterday")


def test_the_books_show_the_restart_in_which_a_site_ended_with_its_hub(tmp_path):
    home = REGIONS[0]
    with Hubs(tmp_path, "beat = 1.0") as hubs:
        hubs.serve_all()
        hubs.site("ends", home)
        eventually(lambda: hubs.events("ends", "fate"))
        hubs.kill(*REGIONS[1:])
        taken = len(hubs.events("ends", "receipt"))
        eventually(lambda: len(hubs.events("ends", "receipt")) > taken + 5)
        hubs.kill("ends", home)
        hubs.serve_all()
        hubs.site("other", home)
        hubs.advance(home, 3)
        books = {line["site"]: line for line in objects("members", hubs.folder)}
        assert books["ends"]["applied_tokens"] > 0 and books["ends"]["hub_restarts"] > 0


def test_a_removal_is_no_restart(tmp_path):
    regions = ["north", "south"]
    with SharingHubs(tmp_path, "beat = 0.2", regions=regions, non_voters=["south"]) as hubs:
        hubs.begin("south")
        output("remove-region", hubs.folder, "--region=south")
        assert hubs.processes["south"].wait(120) == 0
        eventually(
            lambda: (
                sum(len(each["grants"]) for each in objects("ledger", hubs.folder, "--from=1")) == 3
            )
        )
        assert "restarted" not in output("members", hubs.folder)


def until(seconds):
    return "--until", time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(seconds))


def test_a_run_from_a_backup_knows_the_old_runs_sites(tmp_path):
    began = time.time()
    with Hubs(tmp_path / "old", "beat = 0.2", regions=["north"]) as old:
        old.begin("north")
        back_up(old.folder, tmp_path / "backups")
    between = int(time.time()) + 1
    eventually(lambda: time.time() > between)
    with ShapedRun(tmp_path / "new", "", "--from-backup", tmp_path / "backups") as run:
        run.export(options=["--timeout-s=60"])
        assert "oslo" in output("members", run.folder)
        assert output("members", run.folder, *until(between)) == output("members", run.folder)
        assert "has only totals" in refusal("members", run.folder, *until(began))
        output("quarantine", run.folder, "--region=north", "--site=oslo", "--timeout-s=60")


def test_a_backup_without_a_time_is_not_left_out_of_a_period(tmp_path):
    before_the_new_run = until(time.time() - 60)
    with ShapedRun(tmp_path / "run", "", "--from-backup", STORED) as run:
        run.export(options=["--timeout-s=60"])
        assert "oslo" in output("members", run.folder, *until(time.time() + 60))
        assert "has only totals" in refusal("members", run.folder, *before_the_new_run)
