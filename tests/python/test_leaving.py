"""Only a verdict confirms a site's last step, in `leave` and at a program's end."""

import signal
import subprocess
import threading

import numpy as np
import pytest
from headwater import UnavailableError
from local_run import PATIENCE_S, LocalRun, step_until
from open_site import OpenSite
from tally import Tally


def site_after_a_step(run, before_step=lambda: None):
    weights = np.zeros(300, np.float32)
    site = run.join(OpenSite, {"w": weights})
    before_step()
    weights += 1
    site.step(1)
    return site


def test_a_version_holds_the_last_work_however_often_the_site_leaves(run):
    site = site_after_a_step(run)
    for within_s in (0, PATIENCE_S, 0):
        site.leave(within_s)
        assert [receipt.verdict for receipt in site.receipts] == ["applied"]


def test_the_last_work_does_not_wait_for_a_slow_beat(tmp_path):
    with LocalRun(tmp_path / "run", "beat = 3600") as run:
        stays = run.join(OpenSite, {"w": np.zeros(300, np.float32)}, region="south")
        for _ in range(3):
            site = site_after_a_step(run)
            leaving = threading.Thread(target=site.leave, args=[PATIENCE_S])
            leaving.start()
            step_until(lambda leaving=leaving: not leaving.is_alive(), lambda: stays.step(1))
            site.leave()


def test_leaving_again_confirms_nothing_that_the_first_call_did_not(run):
    site = site_after_a_step(run, run.stop)
    for within_s in (0.1, PATIENCE_S, 0):
        with pytest.raises(UnavailableError, match="wasn't confirmed"):
            site.leave(within_s)


def test_leaving_after_closing_confirms_nothing(run):
    with site_after_a_step(run) as site:
        site.close()
    with pytest.raises(UnavailableError, match="was closed"):
        site.leave(PATIENCE_S)


PROGRAM = """
import atexit, multiprocessing, sys, numpy, headwater

def train():
    weights = numpy.zeros(300, numpy.float32)
    site = headwater.ArraySite({"w": weights})
    site.before_update()
    weights += float(sys.argv[2])
    site._native.report_decay([], False)
    site._native.step(1, (False, False, 0))

if __name__ == "__main__" and sys.argv[1] == "main":
    atexit.register(print, "cleaned up")
    train()
elif __name__ == "__main__":
    worker = multiprocessing.get_context(sys.argv[1]).Process(target=train)
    worker.start()
    worker.join()
    print("cleaned up")
    sys.exit(worker.exitcode)
"""


@pytest.mark.parametrize("where", ["main", "fork", "spawn", "forkserver"])
def test_a_program_ends_with_an_error_if_its_last_work_is_refused(run, tmp_path, where):
    (program := tmp_path / "program.py").write_text(PROGRAM)
    for change, code in [("1", 0), ("nan", 1)]:
        process = run.python(program, where, change)
        output, errors = process.communicate(timeout=PATIENCE_S)
        assert (process.returncode, output) == (code, "cleaned up\n"), errors
        assert ("not finite" in errors) == bool(code)


def test_a_program_ends_with_an_error_if_its_hub_loses_work_that_has_a_receipt(
    tmp_path, monkeypatch
):
    run = LocalRun(tmp_path / "run", regions=["north", "east", "west"])
    program = PROGRAM.replace("    weights +=", "    print(flush=True), input()\n    weights +=")
    monkeypatch.setenv("HEADWATER_RECORD", str(record := tmp_path / "record"))
    with run.served_apart() as hubs:
        process = run.python("-c", program, "main", "1", stdin=subprocess.PIPE)
        process.stdout.readline()
        site_after_a_step(run).leave()  # So the hub has its incarnation, and gives receipts.
        step_until(lambda: '"version": 1' in record.read_text())
        for region in ("east", "west"):
            hubs[region].send_signal(signal.SIGSTOP)
        receipts = record.read_text().count('"receipt"')
        print(file=process.stdin, flush=True)
        step_until(lambda: record.read_text().count('"receipt"') > receipts)
        for region, hub in hubs.items():
            hub.kill()
            hub.wait()
            run.serve(region)
        _, errors = process.communicate(timeout=PATIENCE_S)
    assert process.returncode == 1 and "its hub restarted" in errors, errors


def test_progress_has_every_step_that_leaving_has_confirmed(plain_run):
    for phase in 1, 2, 3:
        tally = Tally(plain_run, 2)
        tally.train([[0]] * 20)
        tally.site.leave(PATIENCE_S)
        assert tally.site.progress.steps == tally.site.progress.tokens == 20 * phase
