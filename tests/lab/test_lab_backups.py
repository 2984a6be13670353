"""The lab makes backups amid its faults, and starts a run from each."""

from headwater_lab.records.folder import RunFolder
from headwater_lab.records.record import Record, only
from headwater_lab.scenarios.chaos import add_backups, draw_scenario
from headwater_lab.scenarios.scenario_file import parse_scenario
from lab_testing import SMOKE, passing_report


def test_backups_leave_a_seeds_other_faults_as_they_are():
    for seed in range(50):
        source = add_backups(draw_scenario(seed))
        assert sum(event.do == "backup" for event in parse_scenario(source).events) >= 4
        others = [event for event in source["event"] if event["do"] != "backup"]
        assert source | {"event": others} == draw_scenario(seed)


def test_a_backup_is_checked_against_the_record(tmp_path):
    scenario, out = tmp_path / "scenario.toml", tmp_path / "out"
    event = '\n[[event]]\nat_s = 0\ndo = "backup"\ntarget = ["all"]\n'
    scenario.write_text(SMOKE.read_text() + event)
    passing_report(out, "run", scenario, "--loopback")
    assert only(Record.load(RunFolder(out)).actions, "backup")
