"""Headwater, through its Python package. The lab says where the hub is."""

from collections.abc import Callable

import headwater
from job import Job
from model import CONTEXT, ROWS, Learner


def attach(learner: Learner, job: Job, site: int) -> Callable[[], object]:
    job.wait_for_all(site, "up")  # Or the wait for the others would count as a site's first step.
    headwater.join(learner.model, learner.optimizer, tokens_per_step=ROWS * CONTEXT)
    return learner.optimizer.step
