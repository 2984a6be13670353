"""Whole clusters of the real programs."""

import json
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest
from headwater_lab.checks import naming
from headwater_lab.records.folder import RunFolder
from headwater_lab.records.record import Record
from lab_testing import LAB, SCENARIOS, SMOKE, lab, passing_report


def processes_under(out):
    found = []
    for file in Path("/proc").glob("[0-9]*/cmdline"):
        try:
            found += [file.parent.name] * (str(out).encode() in file.read_bytes())
        except OSError:
            continue
    return found


def test_every_kind_of_event_keeps_the_promises(tmp_path):
    report = passing_report(tmp_path, "run", SCENARIOS / "every-event.toml")
    assert all(link["bytes_out"] > 0 for link in report["wan"].values())
    assert not (tmp_path / "scratch").exists()
    assert not processes_under(tmp_path)


def test_single_stripes_fail_and_spares_take_over(tmp_path):
    passing_report(tmp_path, "run", SCENARIOS / "stripes.toml")
    logs = "".join(log.read_text() for log in (tmp_path / "logs").glob("hub-oslo.[34].log"))
    assert "holding stripe 0" in logs
    assert "holding stripe 1" in logs


def test_only_broken_sites_may_be_named_and_all_of_them_must_be(tmp_path):
    """How soon hubs name them depends on the machine's speed, so the namings here are forged."""
    passing_report(
        tmp_path, "run", SCENARIOS / "broken.toml", "--set=duration_s=8", "--set=expect={}"
    )
    record = Record.load(RunFolder(tmp_path))
    lines_of = {site.member: lines for site, lines in record.sites.items()}
    for lines in lines_of.values():
        lines.clear()
    named = {"event": "receipt", "t": record.begin + 4, "refusal": "it is quarantined"}
    for site in ("oslo-7", "lima-3"):
        assert naming.versions_to_name(record) is None
        lines_of[site].append(named)
    assert naming.versions_to_name(record) <= len(record.work_times)
    assert not list(naming.sound_sites_keep_their_share(record))


@pytest.mark.parametrize("options", [["--stripes=1"], []], ids=["one process", "stripes"])
def test_chaos_seeds_keep_the_promises(tmp_path, options):
    result = lab("chaos", "--seed", "1-2", "--out", tmp_path, *options)
    if "needs the WAN emulator" in result.stdout:
        pytest.skip(result.stdout)
    assert (result.returncode, "2 of 2 seeds passed" in result.stdout) == (0, True), result.stdout


def test_the_language_model_learns_on_loopback_and_an_unmet_expectation_fails(tmp_path):
    overrides = [
        "model.kind=lm",
        "model.values=100_000",
        "duration_s=8",
        "expect.max_final_loss=0.1",
    ]
    result = lab("run", SMOKE, "--out", tmp_path, "--loopback", *(f"--set={o}" for o in overrides))
    assert (result.returncode, "Running on loopback" in result.stdout) == (1, True), result.stderr
    report = json.loads((tmp_path / "report.json").read_text())
    assert (report["violations"], report["unmet"]) == ([], ["max_final_loss"])
    assert report["final_loss"] < report["loss"][0][1]
    assert "P8, since the run was on loopback" in report["unchecked"]


def test_a_script_runs_as_the_sites_until_it_ends(tmp_path):
    command = json.dumps([sys.executable, str(Path(__file__).with_name("bowl.py"))])
    model = f'model={{kind="script", command={command}, evaluate={command}}}'
    report = passing_report(tmp_path, "run", SMOKE, "--set", model, "--set", "duration_s=1000")
    assert report["final_loss"] < report["loss"][0][1] / 2
    assert 0 < report["tokens"] <= 5 * 100


def test_a_run_ends_soon_after_the_loss_that_it_was_given(tmp_path):
    changes = ["model.kind=lm", "model.values=100_000", "duration_s=270", "model.snapshots=270"]
    options = ["--stop-at-loss=4", "--set=expect={}", *(f"--set={change}" for change in changes)]
    report = passing_report(tmp_path, "run", SMOKE, *options)
    assert report["loss"][0][1] > 4 > min(loss for _, loss in report["loss"])
    assert report["loss"][-1][0] < 250


@pytest.mark.parametrize(("number", "code"), [(signal.SIGINT, 130), (signal.SIGKILL, -9)])
def test_nothing_outlives_the_lab(tmp_path, number, code):
    heeding = ["env", "--default-signal=INT"]  # A shell's background jobs ignore SIGINT.
    command = [*heeding, *LAB, "run", SMOKE, "--out", tmp_path, "--set", "duration_s=200"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as child:
        assert any("Every site has its model" in line for line in child.stdout)
        assert len(processes_under(tmp_path)) >= 11
        child.send_signal(number)
        assert child.wait(60) == code
    deadline = time.monotonic() + 30
    while processes_under(tmp_path) and time.monotonic() < deadline:
        time.sleep(0.05)
    assert not processes_under(tmp_path)


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        ([SMOKE, "--set", "hub.wan_bitz=4"], "wan_bitz"),
        ([SMOKE, "--stop-at-loss"], "needs a model with a loss"),
        ([SMOKE, "--bin", "/nonexistent"], "run `make build`"),
        ([SCENARIOS / "every-event.toml", "--loopback"], "needs the WAN emulator"),
    ],
)
def test_what_cannot_run_is_refused(tmp_path, arguments, message):
    result = lab("run", *arguments, "--out", tmp_path)
    assert (result.returncode, message in result.stderr) == (2, True), result.stderr


def test_a_folder_with_other_files_is_left_alone(tmp_path):
    (tmp_path / "logs").mkdir()
    (tmp_path / "logs/mine").write_text("mine")
    assert lab("run", SMOKE, "--out", tmp_path).returncode == 2
    assert (tmp_path / "logs/mine").read_text() == "mine"
