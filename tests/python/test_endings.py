"""A process that ends well hands in its last work, and one that fails hands in no half step."""

import os
import subprocess

import numpy as np
import pytest
from local_run import PATIENCE_S, output_of
from open_site import OpenSite
from safetensors.numpy import load_file

# Steps without tokens aren't sent, so all that the run gets of these comes from the program's end.
PROGRAM = """
import concurrent.futures, multiprocessing, os, sys, threading, numpy, headwater

def train():
    global site, weights
    weights = numpy.zeros(300, numpy.float32)
    site = headwater.ArraySite({"w": weights})
    site.before_update()
    weights += 1
    site._native.report_decay([], False)
    site._native.step(1, (False, False, 0))

def step():
    site.before_update()
    site.step(1, arrays={"w": weights}, decay=0)

def fail():
    train()
    weights[:100] += 1
    1 / 0

def exit_well():
    train()
    sys.exit()

def in_executor():
    global pool
    pool = concurrent.futures.ThreadPoolExecutor()
    pool.submit(train).result()

def in_late_thread():
    threading.Thread(target=lambda: (threading.main_thread().join(), train())).start()

def exit_badly():
    train()
    sys.exit(3)

"""
IN_A_WORKER = """
if __name__ == "__main__":
    worker = multiprocessing.get_context(sys.argv[1]).Process(target=globals()[sys.argv[2]])
    worker.start()
    worker.join()
"""


def weights_after_one_more_step(run):
    """The run's own, since a version with that step holds all earlier work."""
    weights = np.zeros(300, np.float32)
    site = run.join(OpenSite, {"w": weights})
    site.step(1)
    site.leave(PATIENCE_S)
    return load_file(run.export())["w"]


@pytest.mark.parametrize("method", ["fork", "spawn", "forkserver"])
def test_a_worker_hands_in_its_last_work_only_if_it_ends_well(plain_run, tmp_path, method):
    program = tmp_path / "program.py"
    program.write_text(PROGRAM + IN_A_WORKER)
    expected = 0
    ends = {"train": 1, "fail": 0, "exit_well": 1, "in_executor": 1, "exit_badly": 0}
    ends["in_late_thread"] = 1
    for target, adds in ends.items():
        output_of(plain_run.python(program, method, target))
        expected += adds
        assert weights_after_one_more_step(plain_run) == pytest.approx(expected, abs=0.05), target


IN_A_POOL = """
def in_a_block():
    train()
    with site:
        step()

def without_a_block():
    train()
    step()

if __name__ == "__main__":
    with multiprocessing.get_context(sys.argv[1]).Pool(1) as pool:
        pool.apply(globals()[sys.argv[2]])
"""


@pytest.mark.parametrize("method", ["fork", "spawn"])
def test_a_pools_worker_must_leave_before_the_pool_kills_it(plain_run, tmp_path, method):
    program = tmp_path / "program.py"
    program.write_text(PROGRAM + IN_A_POOL)
    _, errors = plain_run.python(program, method, "without_a_block").communicate(timeout=PATIENCE_S)
    assert "`with site:`" in errors
    output_of(plain_run.python(program, method, "in_a_block"))
    assert weights_after_one_more_step(plain_run) == pytest.approx(1, abs=0.05)


@pytest.mark.parametrize(
    ("end", "adds"),
    [
        ("weights[:100] += 1; sys.exit(1)", 1),
        ("weights += 0.5; sys.exit(0)", 1),
        ("weights[:] = -5; site.leave()", 1),
        ("with site: weights[:100] += 1; sys.exit(0)", 1),
        ("with site: weights[:100] += 1; sys.exit(1)", 0),
    ],
)
def test_a_main_program_that_exits_hands_in_only_whole_steps(plain_run, end, adds):
    plain_run.python("-c", f"{PROGRAM}\ntrain()\n{end}").communicate(timeout=PATIENCE_S)
    assert weights_after_one_more_step(plain_run) == pytest.approx(adds, abs=0.05)


def test_an_error_from_before_the_last_step_does_not_drop_it(plain_run):
    """A prompt, a notebook and pytest keep their last error in `sys`."""
    output_of(plain_run.python("-c", f"{PROGRAM}\nsys.last_value = KeyError()\ntrain()"))
    assert weights_after_one_more_step(plain_run) == pytest.approx(1, abs=0.05)


def test_a_forked_child_ends_and_leaves_its_parents_site_alone(plain_run):
    program = f"""{PROGRAM}
train()
with site:
    for end in (sys.exit, lambda: 1 / 0, lambda: (site.leave(), site.close(), sys.exit())):
        if os.fork() == 0:
            end()
        os.wait()
"""
    output_of(plain_run.python("-c", program), PATIENCE_S / 2)
    assert weights_after_one_more_step(plain_run) == pytest.approx(1, abs=0.05)


def test_leaving_waits_for_a_step_in_another_thread_and_refuses_the_next(run):
    program = f"""{PROGRAM}
train()
inside, order = threading.Event(), []
class SlowLoss:
    def __float__(self):
        inside.set()
        threading.Event().wait(1)
        order.append("step")
        return 1.0
def go_on():
    site.report_loss(SlowLoss())
    step()
    try:
        while True:
            site.step(0)
    except headwater.HeadwaterError as error:
        print(error)
site._before_leaving = lambda: order.append("leave")
thread = threading.Thread(target=go_on)
thread.start()
inside.wait()
site.leave()
thread.join()
assert order == ["step", "leave"], order
"""
    assert "this site has left" in output_of(run.python("-c", program))


@pytest.mark.parametrize("broken", ["log", "record"])
def test_receipts_go_on_if_nothing_can_be_written(run, monkeypatch, broken):
    program = f"""{PROGRAM}
train()
step()
site.leave({PATIENCE_S})
assert [each.verdict for each in site.receipts] == ["applied"], site.receipts
"""
    stderr = subprocess.PIPE
    if broken == "record":
        monkeypatch.setenv("HEADWATER_RECORD", "/dev/full")
    else:
        reader, stderr = os.pipe()
        os.close(reader)
        program += "os._exit(0)"  # Python itself fails if it can't flush.
    output_of(run.python("-c", program, stderr=stderr))


WAITS_IN_A_THREAD = """
import atexit, logging, sys, threading, numpy, headwater

class Hears(logging.Handler):
    def emit(self, record):
        is_dialing.set()

is_dialing = threading.Event()
logging.getLogger("headwater").addHandler(Hears())
weights = numpy.zeros(300, numpy.float32)
thread = threading.Thread(target=headwater.ArraySite, args=[{"w": weights}], daemon=True)
atexit.register(lambda: (thread.join(20), print("waits" if thread.is_alive() else "over")))
thread.start()
is_dialing.wait()
"""


def test_a_join_that_still_dials_is_ended_before_the_process_is(run):
    run.stop()
    process = run.python("-c", WAITS_IN_A_THREAD)
    assert process.communicate(timeout=PATIENCE_S) == ("over\n", "")
    assert process.returncode == 0
