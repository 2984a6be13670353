"""A site of our stand-ins."""

import itertools
from collections.abc import Callable

import torch
from job import Job
from model import Learner, assign, flat
from tiers import REGION_PORT, dial


def attach(learner: Learner, job: Job, site: int) -> Callable[[], object]:
    region, steps = dial(job.address_of(site), REGION_PORT), itertools.count(1)

    def push_and_pull() -> None:
        region.send_bytes(flat(learner.model.parameters()).numpy().tobytes())
        weights = torch.frombuffer(bytearray(region.recv_bytes()), dtype=torch.float32)
        assign(learner.model.parameters(), weights)

    def update() -> None:
        learner.optimizer.step()
        if next(steps) % job.settings["round"] == 0:
            push_and_pull()

    push_and_pull()
    return update
