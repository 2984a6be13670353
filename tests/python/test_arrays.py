"""Joining, leaving and bad input, through the NumPy site."""

import json
import logging
import signal
import subprocess
import threading
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import Mock, call

import headwater
import numpy as np
import pytest
from headwater_lab.running.ports import reserve_ports
from local_run import PATIENCE_S, LocalRun, headwater_command, output_of, step_until
from open_site import OpenSite

ONE_STEP = """
import sys, numpy, headwater
weights = numpy.zeros(300, numpy.float32)
site = headwater.ArraySite({"w": weights})
def step(change=0):
    site.before_update()
    weights[:] += change
    site.step(7, arrays={"w": weights}, decay=0)
step(1)
assert "torch" not in sys.modules
"""


def filled(value):
    return np.full(300, value, np.float32)


def near(weights, value):
    return np.allclose(weights, value, atol=0.02)


def test_work_reaches_another_region_once(plain_run):
    ours, theirs = filled(0), filled(0)
    site = plain_run.join(OpenSite, {"w": ours})
    ours += 1
    site.step(7)
    site.leave(durable_within_s=PATIENCE_S)

    (receipt,) = site.receipts
    assert "applied" in headwater_command("ledger", plain_run.folder, "--delta", receipt.delta)
    other = plain_run.join(OpenSite, {"w": theirs}, region="south")
    # The second version is the closing one.
    step_until(lambda: other.version.number == 2 and near(theirs, 1), lambda: other.step(0))
    assert other.progress == headwater.Progress(steps=1, tokens=7, unit="tokens")
    assert 0 < site.busy_share < 1


def test_of_sites_that_start_together_one_gives_version_zero(tmp_path):
    def first_model(index):
        weights = filled(index)
        run.join(OpenSite, {"w": weights}, region=("north", "south")[index % 2], name=str(index))
        return weights

    with LocalRun(tmp_path / "run") as run, ThreadPoolExecutor(6) as pool:
        models = list(pool.map(first_model, range(6)))
    assert len({model.tobytes() for model in models}) == 1
    assert models[0][0] in range(6)


def test_random_weights_never_replace_the_model_even_if_everything_restarts(voting_run):
    weights = filled(3)
    site = voting_run.join(OpenSite, {"w": weights})
    weights += 1
    site.step()
    site.leave(PATIENCE_S)
    voting_run.stop()
    voting_run.start()

    weights = filled(-9)
    again = voting_run.join(OpenSite, {"w": weights}, state=site.state_dict())
    assert near(weights, 4)
    assert again.version.number >= site.version.number


def test_training_goes_on_through_a_restart_of_the_hubs(voting_run, caplog):
    weights = filled(0)
    site = voting_run.join(OpenSite, {"w": weights})
    step_until(lambda: site.version.number >= 2, site.step)
    voting_run.stop()
    step_until(lambda: "lost the hub" in caplog.text, site.step)
    seen = site.version.number
    voting_run.start()
    step_until(lambda: site.version.number >= seen + 2, site.step)


def test_a_clean_exit_hands_in_the_last_work_and_a_crash_does_not(plain_run):
    crashed = plain_run.python("-c", ONE_STEP.replace("step(1)", "weights += 50; 1 / 0"))
    assert "ZeroDivisionError" in crashed.communicate(timeout=PATIENCE_S)[1]
    output_of(plain_run.python("-c", ONE_STEP))
    weights = filled(0)
    site = plain_run.join(OpenSite, {"w": weights}, region="south")
    step_until(lambda: near(weights, 1), lambda: site.step(0))


def test_ctrl_c_ends_the_wait_for_a_hub(run):
    run.stop()
    process = run.python("-c", ONE_STEP, preexec_fn=lambda: signal.signal(2, signal.SIG_DFL))
    assert "can't reach the hub" in process.stderr.readline()
    process.send_signal(signal.SIGINT)
    assert "KeyboardInterrupt" in process.communicate(timeout=PATIENCE_S)[1]


@pytest.mark.parametrize("call", ["leave(0.2)", "close()"])
def test_a_signals_handler_may_end_the_site_while_it_is_leaving(run, call):
    script = f"""{ONE_STEP}
import contextlib, signal
def handle(*_):
    with contextlib.suppress(headwater.UnavailableError):
        site.{call}
    print("handled")
    sys.exit(0)
signal.signal(signal.SIGALRM, handle)
input("joined\\n")
step()
signal.setitimer(signal.ITIMER_REAL, 0.5)
site.leave(600)
"""
    process = run.python("-c", script, stdin=subprocess.PIPE)
    assert process.stdout.readline() == "joined\n"
    run.stop()  # So that leaving takes until the signal comes.
    process.stdin.write("\n")
    assert output_of(process) == "handled\n"


@pytest.mark.parametrize("call", ["headwater.ArraySite({'w': weights})", "site.leave(600)"])
def test_a_program_may_end_while_a_daemon_thread_waits_for_the_hub(run, call):
    script = f"""{ONE_STEP}
import threading, time, types
class SlowEnd:
    def __del__(self, sleep=time.sleep):
        sleep(1)  # The thread asks for the GIL while the interpreter is ending.
sys.modules["slow"] = types.ModuleType("slow")
sys.modules["slow"].end = SlowEnd()
site._ending.cancel()
input("joined\\n")
step()
threading.Thread(target=lambda: {call}, daemon=True).start()
time.sleep(0.5)
"""
    process = run.python("-c", script, stdin=subprocess.PIPE)
    assert process.stdout.readline() == "joined\n"
    run.stop()
    process.stdin.write("\n")
    output_of(process)


def test_dialing_the_port_that_is_for_hubs_is_explained(run):
    regions = tomllib.loads((run.folder / "cluster.toml").read_text())["region"]
    script = (
        "import headwater, numpy, sys; headwater.ArraySite({'w': numpy.ones(1, 'f')}, sys.argv[1])"
    )
    process = run.python("-c", script, regions[0]["hub_address"])
    watchdog = threading.Timer(PATIENCE_S, process.kill)
    watchdog.start()
    explained = any("its site_address, not its hub_address" in line for line in process.stderr)
    watchdog.cancel()
    process.kill()
    process.communicate()
    assert explained


def test_quick_versions_do_not_flood_the_log(run):
    began = time.monotonic()
    site = run.join(OpenSite, {"w": filled(0)})
    step_until(lambda: site.version.number >= 20, site.step)
    lines = (run.folder / "north.log").read_text().count("north info: version ")
    assert 1 <= lines <= 1 + (time.monotonic() - began) / 3


def test_a_wait_for_the_hub_releases_the_gil_and_is_logged(tmp_path, caplog):
    caplog.set_level(logging.INFO, "headwater")
    run = LocalRun(tmp_path / "run")
    joining = threading.Thread(target=run.join, args=(OpenSite, {"w": filled(0)}), daemon=True)
    joining.start()
    step_until(lambda: "can't reach the hub" in caplog.text)
    with run:
        joining.join(PATIENCE_S)
        assert "joined at version 0" in caplog.text


def test_a_long_pause_between_steps_neither_removes_the_site_nor_loses_work(tmp_path):
    with LocalRun(tmp_path / "run", LocalRun.PREDICTABLE, silence_s=2) as run:
        paused, busy = filled(0), filled(0)
        site, other = run.join(OpenSite, {"w": paused}), run.join(OpenSite, {"w": busy})
        busy += 1
        end = time.monotonic() + 3
        step_until(lambda: time.monotonic() > end, other.step)
        step_until(lambda: near(paused, 1), lambda: site.step(0))


def test_weights_that_are_not_finite_are_refused_and_replaced(run):
    weights = filled(2)
    site = run.join(OpenSite, {"w": weights})
    weights[5] = np.nan
    step_until(lambda: site.receipts and site.receipts[-1].delta, site.step)
    assert site.receipts[0].delta is None
    assert near(weights, 2)


def test_leaving_says_when_the_work_was_not_confirmed(run):
    site = run.join(OpenSite, {"w": filled(0)})
    run.stop()
    site.step()
    with pytest.raises(headwater.UnavailableError, match="wasn't confirmed"):
        site.leave(durable_within_s=0.2)
    with pytest.raises(headwater.HeadwaterError, match="has left"):
        site.step()


def test_another_model_is_refused_by_the_first_tensor_that_differs(run):
    run.join(OpenSite, {"a": filled(0), "b": filled(0)})
    with pytest.raises(headwater.RefusedError, match=r'"b" of shape \[300\].*"b" of shape \[7\]'):
        run.join(OpenSite, {"a": filled(0), "b": np.zeros(7, np.float32)})


def test_a_credential_of_another_run_is_refused(run, tmp_path):
    credentials = LocalRun(tmp_path / "other").options()["credentials"]
    with pytest.raises(headwater.RefusedError):
        run.join(OpenSite, {"w": filled(0)}, credentials=credentials)


@pytest.mark.parametrize(
    ("arrays", "options", "complaint"),
    [
        ({"w": np.zeros(3)}, {}, "float32, float16 or int64"),
        ({"w": filled(0)[::2]}, {}, "contiguous"),
        ({}, {}, "no values"),
        ({"w": filled(0)}, {"buffers": ["v"]}, "not among the arrays"),
        ({"w": filled(0)}, {"credentials": "missing.pem"}, "no credential at missing.pem"),
        ({"w": filled(0)}, {"hub": "127.0.0.1"}, "host:port"),
        ({"w": filled(0)}, {"hub": "tcp://127.0.0.1:1"}, "host:port"),
        ({"w": filled(0)}, {"hub": 7401}, "hub is 7401; give a str"),
        ({"w": filled(0)}, {"name": 3}, "name is 3; give a str"),
        ({"w": filled(0)}, {"state": {"version": 1}}, "state_dict"),
    ],
)
def test_bad_input_is_named_at_once(tmp_path, arrays, options, complaint):
    with pytest.raises(headwater.HeadwaterError, match=complaint):
        OpenSite(arrays, **LocalRun(tmp_path / "run").options() | options)


def test_a_recorded_step_begins_after_the_merge_before_it(run, tmp_path, monkeypatch):
    monkeypatch.setenv("HEADWATER_RECORD", str(tmp_path / "record"))
    site = run.join(OpenSite, {"w": filled(1)})
    native, merged_at = site._native, []

    def plan_and_step(*arguments):
        native.plan_and_step(*arguments)
        merged_at.append(time.monotonic())

    site._native = Mock(wraps=native, plan_and_step=plan_and_step)
    site.step(1)
    site.step(1)
    site.leave(PATIENCE_S)
    lines = map(json.loads, (tmp_path / "record").read_text().splitlines())
    _, second = (line for line in lines if line["event"] == "step")
    assert merged_at[0] <= second["began"] <= merged_at[1]


def test_a_step_reports_the_weight_decay_of_each_array(run):
    arrays = {"w": filled(1), "mean": filled(1), "bias": filled(1)}
    site = run.join(OpenSite, arrays, buffers=["mean"])
    site._native = Mock(wraps=site._native)
    site.step(1)
    site.step(1, decay=np.float32(0.25))
    site.step(1, decay={"w": 0.5})
    calls = [call(1, []), call(1, [0.25, 0, 0.25]), call(1, [0.5, 0, 0])]
    assert site._native.plan_and_step.call_args_list == calls

    for decay, complaint in [
        ({"v": 0.1}, "'v', which is not among the trained"),
        ({"mean": 0.1}, "'mean', which is not among the trained"),
        (-0.1, "from 0 to 1"),
        (np.nan, "from 0 to 1"),
    ]:
        with pytest.raises(headwater.HeadwaterError, match=complaint):
            site.step(1, decay=decay)
    site.step(1)
    site.leave(PATIENCE_S)
    # The region may not hold the acknowledged version yet when the next site joins.
    late = run.join(OpenSite, arrays, buffers=["mean"])
    deadline = time.monotonic() + PATIENCE_S
    while late.progress.tokens < 4 and time.monotonic() < deadline:
        time.sleep(0.02)
    assert late.progress.tokens == 4


def test_a_site_finds_its_hub_in_a_list_of_addresses(run):
    (nobody,) = reserve_ports(1)
    hub = f"127.0.0.1:{nobody},{run.addresses['north']}"
    assert run.join(OpenSite, {"w": np.ones(300, np.float32)}, hub=hub).version.digest
    with pytest.raises(headwater.HeadwaterError, match="'spare' is not an address"):
        run.join(OpenSite, {"w": np.ones(300, np.float32)}, hub=hub + ",spare")


def test_sizes_and_offsets_past_32_bits_reach_the_library_whole(tmp_path):
    native = headwater._native.Site()
    native.add("w", (2**33, 3), False, [], np.zeros(8, np.float32), 3 * 2**33 - 4)
    complaint = f"has {3 * 2**33} values, so it has no 8 values from {3 * 2**33 - 4} on"
    with pytest.raises(headwater.HeadwaterError, match=complaint):
        native.join("127.0.0.1:1", str(tmp_path / "unused.pem"), "site", 0, 2, None, False)


def test_a_site_with_another_order_of_tensors_is_not_logged_as_refused(run):
    run.join(OpenSite, {"a": filled(1), "b": filled(2)})
    other = {"b": filled(0), "a": filled(0)}
    run.join(OpenSite, other)
    assert near(other["a"], 1) and near(other["b"], 2)

    def logs():
        return "".join(each.read_text() for each in run.folder.rglob("*.log"))

    step_until(lambda: '"site-1"' in logs())
    assert '"site-1" refused' not in logs()
