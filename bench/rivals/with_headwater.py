"""Headwater, through its Python package. The lab says where the hub is."""

from collections.abc import Callable

import headwater
from job import Job
from model import CONTEXT, ROWS, Learner


def attach(learner: Learner, _job: Job, _site: int) -> Callable[[], object]:
    headwater.join(learner.model, learner.optimizer, tokens_per_step=ROWS * CONTEXT)
    return learner.optimizer.step
