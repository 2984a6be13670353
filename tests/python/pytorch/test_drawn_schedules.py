"""Each step has the rate of the same job alone, through drawn restarts, rewinds and phases."""

import copy
import json
import random

import headwater
import pytest
import torch
from headwater.clock import Clock, Note, Reading, step_at
from headwater.pytorch.steps.following import Following
from known_bug import known_bug
from local_run import PATIENCE_S, step_until
from loops import Climber
from phases import LikeDeepSpeed
from torch.optim import lr_scheduler as kinds

pytestmark = pytest.mark.filterwarnings("ignore:Detected call of")

STEPS = 60
# Several are given to catch_up one by one.
KINDS = {
    "warm-up": lambda o: [kinds.LinearLR(o, 0.01, total_iters=20)],
    "cosine": lambda o: [kinds.CosineAnnealingLR(o, 2 * STEPS)],
    "stairs": lambda o: [kinds.StepLR(o, 15, 0.5)],
    "function": lambda o: [kinds.LambdaLR(o, lambda step: 1 / (1 + step))],
    "one cycle": lambda o: [kinds.OneCycleLR(o, 0.1, total_steps=STEPS + 2)],
    "chain": lambda o: [kinds.ChainedScheduler([kinds.ExponentialLR(o, 0.9), kinds.LinearLR(o)])],
    "cycles": lambda o: [
        kinds.SequentialLR(o, [kinds.LinearLR(o), kinds.CosineAnnealingWarmRestarts(o, 7, 2)], [5])
    ],
    "deepspeed": lambda o: [LikeDeepSpeed(o, lambda step: 1 / (1 + step))],
    "two": lambda o: [kinds.StepLR(o, 15, 0.5), kinds.LinearLR(o, 0.01, total_iters=20)],
}


class Job:
    """With the part of a site that follows schedules. The test says where the run stands."""

    def __init__(self, notes="[]"):
        self.weights = torch.nn.Parameter(torch.ones(2))
        self.weights.grad = torch.ones(2)
        self.optimizer = torch.optim.SGD([self.weights], 0.1, 0.9)
        self.following = Following([Note(*each) for each in json.loads(notes)], int)
        self.made = 0

    def schedule(self, kind):
        self.schedulers = KINDS[kind](self.optimizer)
        return self

    def catch_up(self, run, start=0, rewinds=0):
        now = Reading(run - start, self.made, self.made, rewinds)
        return max(self.following.move(each, now, 1, start, None) for each in self.schedulers)

    def step(self):
        found = [self.optimizer.param_groups[0][key] for key in ("lr", "momentum")]
        self.optimizer.step()
        for each in self.schedulers:
            each.step()
        self.made += 1
        return found

    def save(self):
        states = self.optimizer.state_dict(), [each.state_dict() for each in self.schedulers]
        return *copy.deepcopy(states), json.dumps(self.following.notes)


def restarted(kind, saved, dice):
    """It loads a drawn part of the checkpoint, in a drawn order."""
    optimizer, schedulers, notes = copy.deepcopy(saved)
    has_optimizer, has_scheduler, has_site, is_built_last = (dice.random() < 0.6 for _ in range(4))
    if has_scheduler and kind in ("warm-up", "chain", "two"):
        is_built_last = False  # With no run too, its first factor would then act twice.
        has_optimizer |= kind == "two"
    job = Job(notes if has_site else "[]")
    if not is_built_last:
        job.schedule(kind)
    if has_optimizer:
        job.optimizer.load_state_dict(optimizer)
    if is_built_last:
        job.schedule(kind)
    for each, state in zip(job.schedulers, schedulers, strict=True) if has_scheduler else ():
        each.load_state_dict(state)
    return job


@pytest.mark.parametrize("kind", KINDS)
def test_every_rate_is_the_jobs_own_through_restarts_and_rewinds(kind):
    alone = Job().schedule(kind)
    expected = [alone.step() for _ in range(STEPS)]
    for seed in range(60):
        dice, job = random.Random(seed), Job().schedule(kind)
        start = dice.choice([0, 0, -9, 40])
        step = first = max(0, -start)
        for _ in range(step):
            job.step()
        saved, rewinds = None, 0
        while step < STEPS:
            assert job.catch_up(start + step, start, rewinds) == step, seed
            assert job.step() == pytest.approx(expected[step]), (seed, step)
            step += 1
            saved = job.save() if not saved or dice.random() < 0.3 else saved
            if dice.random() < 0.1:  # Others are faster.
                step += dice.randrange(5)
            if dice.random() < 0.03 and kind != "two":
                step, rewinds = dice.randrange(first, step), rewinds + 1
            if dice.random() < 0.1:  # The crash may lose steps that the checkpoint has.
                step = max(first + 1, step + dice.randrange(-3, 4)) if kind != "two" else step
                job = restarted(kind, without_lost_steps(saved, step, rewinds), dice)


def without_lost_steps(saved, step, rewinds):
    """Steps that are lost were in no version, so no note has seen the run get that far."""

    def mended(note):
        note = Note(*note)
        return tuple(note._replace(run=min(note.run, step)) if note.rewinds == rewinds else note)

    optimizer, schedulers, notes = copy.deepcopy(saved)
    for state in (each for each in schedulers if "headwater_lead" in each):
        state["headwater_lead"] = mended(state["headwater_lead"])
    return optimizer, schedulers, json.dumps([mended(each) for each in json.loads(notes)])


@pytest.mark.parametrize("kind", KINDS)
def test_a_scheduler_of_the_first_phase_repeats_its_rates_in_the_second(kind):
    job = Job().schedule(kind)

    def phase(start):
        return [(job.catch_up(start + step, start), *job.step()) for step in range(STEPS)]

    first = phase(0)
    assert phase(STEPS) == [pytest.approx(each) for each in first]


@pytest.mark.parametrize("kind", ["cosine", "stairs", "warm-up", "two"])
def test_a_phase_that_builds_on_the_last_ones_rate_does_so_after_a_restart_too(kind):
    alone, job = Job().schedule("stairs"), Job().schedule("stairs")
    for step in range(40):
        job.catch_up(step)
        assert job.step() == alone.step()
    alone.schedule(kind)
    job.schedule(kind)
    for step in range(30):
        job.catch_up(40 + step, 40)
        assert job.step() == pytest.approx(alone.step())
        optimizer, _, notes = job.save()
        job = Job(notes).schedule(kind)
        job.optimizer.load_state_dict(optimizer)


class Counting(kinds.LRScheduler):
    done = -1

    def step(self):
        self.done += 1
        super().step()

    def get_lr(self):
        return [rate * min(1, (STEPS - self.done) / 20) for rate in self.base_lrs]


def test_a_scheduler_with_a_count_of_its_own_restarts_rightly_and_refuses_a_rewind(monkeypatch):
    monkeypatch.setitem(KINDS, "counting", lambda optimizer: [Counting(optimizer)])
    alone, job, dice = Job().schedule("counting"), Job().schedule("counting"), random.Random(1)
    for step in range(STEPS):
        job.catch_up(step)
        assert job.step() == pytest.approx(alone.step()), step
        if step < 30:
            job = restarted("counting", job.save(), dice)
    with pytest.raises(headwater.HeadwaterError, match="count of its own"):
        job.catch_up(10, rewinds=1)


def test_the_loops_own_cut_outlasts_a_restart():
    job = Job().schedule("stairs")
    for step in range(20):
        job.catch_up(step)
        job.step()
    job.optimizer.param_groups[0]["lr"] /= 10
    optimizer, [scheduler], notes = job.save()
    for step in (19, 20, 25):
        job = Job(notes).schedule("stairs")
        job.optimizer.load_state_dict(optimizer)
        job.schedulers[0].load_state_dict(scheduler)
        job.catch_up(step)
        assert job.step()[0] == pytest.approx(0.1 / 2 / 10)


@pytest.mark.parametrize("has_scheduler", [False, True])
def test_a_lead_that_an_earlier_release_saved_is_turned_into_a_start(has_scheduler):
    note = [50, 900, 1, 0, 0, []]
    job = Job("[]" if has_scheduler else json.dumps([note])).schedule("function")
    if has_scheduler:
        job.schedulers[0].last_epoch, job.schedulers[0].headwater_lead = 950, tuple(note)
    with pytest.raises(headwater.HeadwaterError, match="start=-50,"):
        job.catch_up(910)
    assert job.catch_up(910, start=-50) == 960
    assert job.step()[0] == pytest.approx(0.1 / 961)


def test_a_checkpoint_from_further_on_needs_a_start_unless_the_run_has_gone_back():
    job = Job().schedule("stairs")
    note = tuple(Note(0, run=900, length=1, start=0))
    job.schedulers[0].load_state_dict({"last_epoch": 900, "headwater_lead": note})
    with pytest.raises(headwater.HeadwaterError, match="start=-900,"):
        job.catch_up(600)
    assert job.catch_up(600, rewinds=1) == 600


@pytest.mark.parametrize(("kind", "run"), [("function", 0), ("function", 20), ("deepspeed", 0)])
def test_a_scheduler_that_is_ahead_of_the_run_is_told_its_start(kind, run):
    job = Job().schedule(kind)
    for _ in range(100):
        job.step()
    with pytest.raises(headwater.HeadwaterError, match="start=-100"):
        job.catch_up(run)
    assert job.catch_up(run, start=-100) == 100 + run


@pytest.mark.parametrize("kind", ["warm-up", "cosine", "stairs"])
def test_a_real_site_restarts_from_its_optimizer_and_its_state(run, kind):
    alone, saved = Job().schedule(kind), None
    for made in (0, 20, 40):
        job = Job().schedule(kind)
        if saved:
            job.optimizer.load_state_dict(saved[0])
        model = torch.nn.ParameterList([job.weights])
        site = Climber(run, model, job.optimizer, state=saved and saved[1]).site
        step_until(lambda: site.progress.steps == made)  # noqa: B023
        while site.catch_up(job.schedulers) < made + 20:
            assert job.step() == pytest.approx(alone.step())
        saved = job.optimizer.state_dict(), site.state_dict()
        site.leave(PATIENCE_S)
    assert alone.made == 60


def test_a_site_without_the_checkpoint_has_the_first_sites_schedule(run):
    first, late = Job().schedule("function"), Job().schedule("function")
    for _ in range(100):
        first.step()
    site = Climber(run).site
    with pytest.raises(headwater.HeadwaterError, match="start=-100"):
        site.catch_up(first.schedulers)
    assert site.catch_up(first.schedulers, start=-100) == 100
    assert Climber(run).site.catch_up(late.schedulers, start=-100) == 100
    assert late.step() == pytest.approx(first.step())


def test_a_phase_has_its_own_steps_though_the_runs_count_comes_late():
    """The site joins with a model of step 3, though the first phase has left at step 10."""
    clock = Clock(Reading(3 - 10, 0, 0))
    steps = [step_at(clock.read(Reading(3 - 10, own, 0)), 1) for own in range(4)]
    with known_bug("a site learns the run's count only with a model"):
        assert steps == [0, 1, 2, 3]


def test_a_fast_site_does_not_end_before_the_run():
    """It makes ten steps for each of the run, and sees a version after every twelfth of those."""
    clock, own = Clock(Reading(0, 0, 0)), 0
    while clock.read(Reading(own // 120 * 12, own, own // 120 * 120)) < 200:
        own += 1
    assert own // 10 >= 200


def test_a_site_that_is_hardly_faster_ends_less_than_a_version_before_the_run():
    """It gains four steps on the run in all, which is less than a version has."""
    clock, run = Clock(Reading(0, 0, 0)), 0
    while clock.read(Reading(run // 12 * 12, run * 1.02, run // 12 * 12 * 1.02)) < 200:
        run += 1
    assert run > 200 - 12
