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
from headwater import ArraySite
from headwater_lab.running.ports import reserve_ports
from local_run import PATIENCE_S, LocalRun, headwater_command, output_of, step_until

ONE_STEP = """
import sys, numpy, headwater
weights = numpy.zeros(300, numpy.float32)
site = headwater.ArraySite({"w": weights})
weights += 1
site.step(7)
assert "torch" not in sys.modules
"""


def filled(value):
    return np.full(300, value, np.float32)


def near(weights, value):
    return np.allclose(weights, value, atol=0.02)


def test_work_reaches_another_region_once(plain_run):
    ours, theirs = filled(0), filled(0)
    site = plain_run.join(ArraySite, {"w": ours})
    ours += 1
    site.step(7)
    site.leave(durable_within_s=PATIENCE_S)

    (receipt,) = site.receipts
    assert "applied" in headwater_command("ledger", plain_run.folder, "--delta", receipt.delta)
    other = plain_run.join(ArraySite, {"w": theirs}, region="south")
    # The second version is the closing one.
    step_until(lambda: other.version.number == 2 and near(theirs, 1), lambda: other.step(0))
    assert other.progress == headwater.Progress(steps=1, tokens=7, unit="tokens")
    assert 0 < site.busy_share < 1


def test_of_sites_that_start_together_one_gives_version_zero(tmp_path):
    def first_model(index):
        weights = filled(index)
        run.join(ArraySite, {"w": weights}, region=("north", "south")[index % 2], name=str(index))
        return weights

    with LocalRun(tmp_path / "run") as run, ThreadPoolExecutor(6) as pool:
        models = list(pool.map(first_model, range(6)))
    assert len({model.tobytes() for model in models}) == 1
    assert models[0][0] in range(6)


def test_random_weights_never_replace_the_model_even_if_everything_restarts(voting_run):
    weights = filled(3)
    site = voting_run.join(ArraySite, {"w": weights})
    weights += 1
    site.step()
    site.leave(PATIENCE_S)
    voting_run.stop()
    voting_run.start()

    weights = filled(-9)
    again = voting_run.join(ArraySite, {"w": weights}, state=site.state_dict())
    assert near(weights, 4)
    assert again.version.number >= site.version.number


def test_training_goes_on_through_a_restart_of_the_hubs(voting_run, caplog):
    weights = filled(0)
    site = voting_run.join(ArraySite, {"w": weights})
    step_until(lambda: site.version.number >= 2, site.step)
    voting_run.stop()
    step_until(lambda: "lost the hub" in caplog.text, site.step)
    seen = site.version.number
    voting_run.start()
    step_until(lambda: site.version.number >= seen + 2, site.step)


def test_a_clean_exit_hands_in_the_last_work_and_a_crash_does_not(plain_run):
    crashed = plain_run.python("-c", ONE_STEP.replace("site.step(7)", "weights += 50; 1 / 0"))
    assert "ZeroDivisionError" in crashed.communicate(timeout=PATIENCE_S)[1]
    output_of(plain_run.python("-c", ONE_STEP))
    weights = filled(0)
    site = plain_run.join(ArraySite, {"w": weights}, region="south")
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
site.step(7)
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
site.step(7)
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
    site = run.join(ArraySite, {"w": filled(0)})
    step_until(lambda: site.version.number >= 20, site.step)
    lines = (run.folder / "north.log").read_text().count("north info: version ")
    assert 1 <= lines <= 1 + (time.monotonic() - began) / 3


def test_a_wait_for_the_hub_releases_the_gil_and_is_logged(tmp_path, caplog):
    caplog.set_level(logging.INFO, "headwater")
    run = LocalRun(tmp_path / "run")
    joining = threading.Thread(target=run.join, args=(ArraySite, {"w": filled(0)}), daemon=True)
    joining.start()
    step_until(lambda: "can't reach the hub" in caplog.text)
    with run:
        joining.join(PATIENCE_S)
        assert "joined at version 0" in caplog.text


def test_a_long_pause_between_steps_neither_removes_the_site_nor_loses_work(tmp_path):
    with LocalRun(tmp_path / "run", LocalRun.PREDICTABLE, silence_s=2) as run:
        paused, busy = filled(0), filled(0)
        site, other = run.join(ArraySite, {"w": paused}), run.join(ArraySite, {"w": busy})
        busy += 1
        end = time.monotonic() + 3
        step_until(lambda: time.monotonic() > end, other.step)
        step_until(lambda: near(paused, 1), lambda: site.step(0))


def test_weights_that_are_not_finite_are_refused_and_replaced(run):
    weights = filled(2)
    site = run.join(ArraySite, {"w": weights})
    weights[5] = np.nan
    step_until(lambda: site.receipts and site.receipts[-1].delta, site.step)
    assert site.receipts[0].delta is None
    assert near(weights, 2)


def test_leaving_says_when_the_work_was_not_confirmed(run):
    site = run.join(ArraySite, {"w": filled(0)})
    run.stop()
    site.step()
    with pytest.raises(headwater.UnavailableError, match="wasn't confirmed"):
        site.leave(durable_within_s=0.2)
    with pytest.raises(headwater.HeadwaterError, match="has left"):
        site.step()


def test_another_model_is_refused_by_the_first_tensor_that_differs(run):
    run.join(ArraySite, {"a": filled(0), "b": filled(0)})
    with pytest.raises(headwater.RefusedError, match=r'"b" of shape \[300\].*"b" of shape \[7\]'):
        run.join(ArraySite, {"a": filled(0), "b": np.zeros(7, np.float32)})


def test_a_credential_of_another_run_is_refused(run, tmp_path):
    credentials = LocalRun(tmp_path / "other").options()["credentials"]
    with pytest.raises(headwater.RefusedError):
        run.join(ArraySite, {"w": filled(0)}, credentials=credentials)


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
        LocalRun(tmp_path / "run").join(ArraySite, arrays, **options)


def test_a_recorded_step_begins_after_the_merge_before_it(run, tmp_path, monkeypatch):
    monkeypatch.setenv("HEADWATER_RECORD", str(tmp_path / "record"))
    site = run.join(ArraySite, {"w": filled(1)})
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
    site = run.join(ArraySite, arrays, buffers=["mean"])
    site._native = Mock(wraps=site._native)
    site.step(1)
    site.step(1, decay=np.float32(0.25))
    site.step(1, decay={"w": 0.5})
    calls = [call(1, None), call(1, [0.25, 0, 0.25]), call(1, [0.5, 0, 0])]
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
    late = run.join(ArraySite, arrays, buffers=["mean"])
    deadline = time.monotonic() + PATIENCE_S
    while late.progress.tokens < 4 and time.monotonic() < deadline:
        time.sleep(0.02)
    assert late.progress.tokens == 4


def test_a_site_finds_its_hub_in_a_list_of_addresses(run):
    (nobody,) = reserve_ports(1)
    hub = f"127.0.0.1:{nobody},{run.addresses['north']}"
    assert run.join(ArraySite, {"w": np.ones(300, np.float32)}, hub=hub).version.digest
    with pytest.raises(headwater.HeadwaterError, match="'spare' is not an address"):
        run.join(ArraySite, {"w": np.ones(300, np.float32)}, hub=hub + ",spare")


def test_sizes_and_offsets_past_32_bits_reach_the_library_whole(tmp_path):
    native = headwater._native.Site()
    native.add("w", (2**33, 3), False, [], np.zeros(8, np.float32), 3 * 2**33 - 4)
    complaint = f"has {3 * 2**33} values, so it has no 8 values from {3 * 2**33 - 4} on"
    with pytest.raises(headwater.HeadwaterError, match=complaint):
        native.join("127.0.0.1:1", str(tmp_path / "unused.pem"), "site", 0, 2, None, False)


class Walker:
    """Each step raises every weight by 0.001, give or take five times that."""

    def __init__(self, run, marks_steps=False):
        self.marks_steps = marks_steps
        self.random = np.random.default_rng(0)
        self.weights, self.sum = filled(1), filled(1)
        self.site = run.join(ArraySite, {"w": self.weights})
        self.sum[:] = self.weights

    def walk(self, steps, rate=0.001):
        for _ in range(steps):
            if self.marks_steps:
                self.site.before_update()
            step = self.random.normal(rate, 5 * rate, 300).astype(np.float32)
            self.weights += step
            self.sum += step
            self.site.step()
            time.sleep(0.003)


def exported_weights(run):
    return np.frombuffer(run.export().read_bytes()[-1200:], np.float32)


def test_a_load_never_moves_the_run(plain_run):
    loop = Walker(plain_run, marks_steps=True)
    loop.walk(20)
    saved = loop.weights.copy()
    loop.walk(200)
    loop.weights[:] = saved
    loop.walk(50)
    loop.site.leave(PATIENCE_S)
    assert 1.17 < exported_weights(plain_run).mean() < 1.28


def test_a_load_of_one_value_is_undone_and_a_buffers_is_not(run, caplog):
    weights, mean = filled(1), filled(1)
    site = run.join(ArraySite, {"w": weights, "mean": mean}, buffers=["mean"])
    mean[7] = 2
    site.before_update()
    site.step(0)
    weights[7] = 2
    site.before_update()
    assert (weights[7], mean[7]) == (1, 2)
    weights[8] = mean[8] = 2
    site.begin_again()  # The step was given up, as for a bad batch.
    assert (weights[8], mean[8]) == (1, 2)
    site.leave()
    assert "'w' was changed between one step and the beginning of the next" in caplog.text


@pytest.mark.parametrize("earlier_steps", [0, 3])
def test_a_checkpoints_buffers_erase_no_later_write(run, earlier_steps):
    def start(steps):
        arrays = {"w": filled(1), "table": filled(0)}
        site = run.join(ArraySite, arrays, buffers=["table"])
        train(site, arrays, steps)
        return site, arrays

    def train(site, arrays, steps):
        for _ in range(steps):
            site.before_update()
            arrays["w"] += 2**-8
            site.step()

    other, theirs = start(1)
    theirs["table"][:] = 7
    train(other, theirs, 1)
    other.leave(PATIENCE_S)
    site, own = start(earlier_steps)
    own["w"][:], own["table"][:] = 0.5, 0
    train(site, own, 1)
    site.leave(PATIENCE_S)
    assert (run.exported()["table"] == 7).all()


def test_a_loop_that_edits_its_weights_after_every_step_keeps_its_writes_to_buffers(run):
    weights, count = filled(1), filled(0)
    site = run.join(ArraySite, {"w": weights, "count": count}, buffers=["count"])
    for _ in range(8):
        count += 1  # The forward pass.
        site.before_update()
        weights += 2**-8
        site.step()
        weights.clip(0, 1, out=weights)
    assert count[0] == 7  # The first edit may have been a load.


@pytest.mark.parametrize("is_in_place", [False, True])
def test_a_loop_whose_steps_never_reach_its_arrays_is_told(run, caplog, is_in_place):
    weights = first = filled(1)  # If the loop kept no such name, its first step would raise.
    site = run.join(ArraySite, {"w": first})
    for _ in range(16):
        weights = np.add(weights, 1, out=weights if is_in_place else None)
        site.step()
    site.leave()
    assert ("16 steps have changed no parameter" in caplog.text) != is_in_place


@pytest.mark.parametrize("earlier_steps", [0, 3])
@pytest.mark.parametrize("parts", [np.s_[:, :], np.s_[:150, 150:]], ids=["same", "apart"])
def test_a_loop_that_begins_its_step_for_each_of_two_optimizers_is_stopped(
    plain_run, earlier_steps, parts
):
    weights = filled(1)
    site = plain_run.join(ArraySite, {"w": weights})
    for _ in range(earlier_steps):
        site.before_update()
        weights += 2**-4
        site.step()
    for part in parts:
        site.before_update()
        weights[part] += 1
    with pytest.raises(headwater.HeadwaterError, match="Begin a step once"):
        site.step()
    site.leave(PATIENCE_S)
    assert plain_run.exported()["w"] == pytest.approx(1 + earlier_steps * 2**-4, abs=2**-8)


def test_a_line_search_may_begin_every_step_anew(plain_run, caplog):
    weights = filled(1)
    site = plain_run.join(ArraySite, {"w": weights})
    for _ in range(8):
        for rate in (1, 2**-4, 2**-8):
            site.begin_again()
            weights += rate
        site.step()
    site.leave(PATIENCE_S)
    assert plain_run.exported()["w"] == pytest.approx(1 + 8 * 2**-8, abs=2**-10)
    assert "'w'" not in caplog.text


def test_a_step_that_has_changed_nothing_may_be_begun_twice(plain_run):
    weights, mean = filled(1), filled(1)
    site = plain_run.join(ArraySite, {"w": weights, "mean": mean}, buffers=["mean"])
    for _ in range(8):
        site.before_update()
        mean += 1  # A bad batch's forward pass.
        site.before_update()
        weights += 2**-8
        site.step()
    site.leave(PATIENCE_S)
    assert plain_run.exported()["w"] == pytest.approx(1 + 8 * 2**-8, abs=2**-10)


def test_the_last_try_of_a_line_search_may_round_to_no_change_in_an_array(plain_run):
    weights, bias = filled(1), np.ones(2, np.float16)
    site = plain_run.join(ArraySite, {"w": weights, "b": bias})
    for _ in range(8):
        for rate in (2**-8, 2**-12):
            site.begin_again()
            weights += rate
            bias += rate
        site.step()
    site.leave(PATIENCE_S)
    assert plain_run.exported()["w"] == pytest.approx(1 + 8 * 2**-12, abs=2**-12)


def test_a_load_into_a_new_run_is_an_error(run):
    loop = Walker(run, marks_steps=True)
    loop.weights[:] = 2
    for _ in range(2):
        with pytest.raises(headwater.HeadwaterError, match="'w' was loaded after joining"):
            loop.walk(1)


def test_a_projection_now_and_then_is_no_load(plain_run):
    loop = Walker(plain_run)
    for _ in range(4):
        loop.walk(50)
        for weights in (loop.weights, loop.sum):
            weights.clip(0.99, 1.01, out=weights)
    loop.walk(1)
    loop.site.leave(PATIENCE_S)
    assert np.allclose(exported_weights(plain_run), loop.sum, atol=0.02)


def test_a_rate_that_jumps_is_no_load(plain_run):
    loop = Walker(plain_run)
    for rate in (1e-5, 0.001, 0.1, 0.001):
        loop.walk(20, rate)
    loop.site.leave(PATIENCE_S)
    assert np.allclose(exported_weights(plain_run), loop.sum, atol=0.05)


def test_a_few_values_that_move_far_are_no_load(plain_run):
    loop = Walker(plain_run)
    for step in range(20):
        for weights in (loop.weights, loop.sum):
            weights[step] += (-1) ** step
        loop.walk(10)
    loop.site.leave(PATIENCE_S)
    assert np.allclose(exported_weights(plain_run), loop.sum, atol=0.05)


def test_a_site_with_another_order_of_tensors_is_not_logged_as_refused(run):
    run.join(ArraySite, {"a": filled(1), "b": filled(2)})
    other = {"b": filled(0), "a": filled(0)}
    run.join(ArraySite, other)
    assert near(other["a"], 1) and near(other["b"], 2)

    def logs():
        return "".join(each.read_text() for each in run.folder.rglob("*.log"))

    step_until(lambda: '"site-1"' in logs())
    assert '"site-1" refused' not in logs()
