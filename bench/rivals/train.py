"""train.py JOB: one site. The loop is the same for every system, which only hooks into it."""

import importlib
import os
import time
import traceback

from headwater_lab.records.lines import append_line
from job import Job
from model import Learner


def main() -> None:
    job, site = Job.of_this_process(), int(os.environ["HEADWATER_LAB_INDEX"])
    record = job.path(f"steps-{site}.jsonl")
    append_line(record, "start")
    restarts = record.read_text().count('"start"') - 1
    learner = Learner(job.seed, (site, restarts), job.settings["rate"])
    update = importlib.import_module(f"with_{job.system}").attach(learner, job, site)
    job.wait_for_all(site)
    while True:
        due = time.monotonic() + job.step_ms[site] / 1000
        learner.find_gradients()
        time.sleep(max(0, due - time.monotonic()))
        append_line(record, "step", late_s=round(time.monotonic() - due, 4))
        update()


try:
    main()
except Exception:
    traceback.print_exc()
    os._exit(1)  # torchft's threads would keep a failed site alive, and sending heartbeats.
