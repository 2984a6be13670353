"""A second phase has its own schedule's steps and rates, whatever checkpoint it resumes."""

import pytest
from local_run import LocalRun
from phases import ANNEAL, LikeDeepSpeed, Phase, check_anneal
from torch.optim.lr_scheduler import LambdaLR, MultiplicativeLR


@pytest.fixture
def exact_run(tmp_path):
    with LocalRun(tmp_path / "run", LocalRun.PREDICTABLE, regions=["north"]) as run:
        yield run


def constant(kind):
    return Phase(lambda optimizer: kind(optimizer, lambda _: 1))


def decaying(kind):
    return Phase(lambda optimizer: kind(optimizer, lambda step: 1 - step / ANNEAL))


@pytest.mark.parametrize("saved", [10, 30])
@pytest.mark.parametrize(
    ("kind", "how"),
    [(LambdaLR, "distributed"), (LikeDeepSpeed, "with state"), (LikeDeepSpeed, "without state")],
)
def test_an_anneal_makes_all_its_steps_though_its_scheduler_has_no_note(
    exact_run, kind, how, saved
):
    check_anneal(exact_run, constant(kind), lambda: decaying(kind), how, saved)


@pytest.mark.parametrize(
    ("kind", "late"), [(LambdaLR, 10), (LikeDeepSpeed, 10), (MultiplicativeLR, 15)]
)
def test_a_late_site_takes_no_rate_from_the_first_phase(exact_run, kind, late):
    check_anneal(exact_run, constant(kind), lambda: decaying(kind), "with state", 10, late)


@pytest.mark.parametrize("kind", [LambdaLR, LikeDeepSpeed])
def test_a_scheduler_begins_again_within_one_process(exact_run, kind):
    phase = decaying(kind).join(exact_run).train(0, 10)
    assert phase.site.catch_up(phase.followed, start=100) == 0
    assert phase.optimizer.param_groups[0]["lr"] == 0.001
