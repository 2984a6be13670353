"""Schedulers follow the run, forwards and by holding still."""

import copy
import json
import pickle
from types import SimpleNamespace

import headwater
import pytest
import torch
import torch.distributed.checkpoint as dcp
from accelerate import Accelerator
from accelerate.utils.deepspeed import DeepSpeedSchedulerWrapper
from backups import ShapedRun, back_up
from headwater.clock import Note
from headwater.pytorch.steps.schedules import Schedulers, schedule_of
from local_run import PATIENCE_S, LocalRun, headwater_command, step_until
from loops import RATE, Climber
from torch import nn
from torch.optim import lr_scheduler as kinds


class WarmUp(kinds.LinearLR):
    """Hands over to another scheduler after five steps. Some such then stop counting."""

    def __init__(self, optimizer, after, counts):
        self.after, self.counts = after, counts
        super().__init__(optimizer)

    def step(self):
        if self.last_epoch < 5:
            return super().step()
        self.last_epoch += self.counts
        return self.after and self.after.step()


KINDS = {
    "handed over": lambda o: WarmUp(o, kinds.StepLR(o, 3), counts=True),
    "ended": lambda o: WarmUp(o, None, counts=False),
    "sequence": lambda o: kinds.SequentialLR(
        o, [kinds.LinearLR(o), kinds.CosineAnnealingLR(o, 40)], [5]
    ),
    "one cycle": lambda o: kinds.OneCycleLR(o, 0.1, total_steps=40),
    "restarts": lambda o: kinds.CosineAnnealingWarmRestarts(o, 7, 2),
    "chain": lambda o: kinds.ChainedScheduler([kinds.ExponentialLR(o, 0.9), kinds.LinearLR(o)]),
    "accelerate": lambda o: Accelerator(cpu=True).prepare(o, kinds.StepLR(o, 3))[1],
}


def make_optimizer(rate=0.1):
    return torch.optim.SGD(nn.Linear(2, 2).parameters(), copy.deepcopy(rate), 0.9)


def settings_of(optimizer):
    return [float(optimizer.param_groups[0][key]) for key in ("lr", "momentum")]


@pytest.mark.parametrize("rate", [0.1, torch.tensor(0.1)])
@pytest.mark.parametrize("kind", KINDS)
def test_skipped_and_repeated_steps_have_the_schedules_own_rates(kind, rate):
    twin, expected = make_optimizer(rate), []
    reference = KINDS[kind](twin)
    for _ in range(40):
        expected.append(settings_of(twin))
        twin.step()
        reference.step()
    optimizer = make_optimizer(rate)
    scheduler = KINDS[kind](optimizer)
    follower = Schedulers(scheduler)
    for step in [0, 0, 1, 4, 4, 4, 5, 6, 6, 20, 20, 21, 39, 39]:
        follower.move_to(step)
        assert settings_of(optimizer) == expected[step]
        optimizer.step()
        scheduler.step()


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("rate", [0.1, torch.tensor(0.1)])
@pytest.mark.parametrize("kind", KINDS)
def test_a_schedule_repeats_its_rates_when_the_run_goes_back(kind, rate, restarts):
    optimizer = make_optimizer(rate)
    scheduler = KINDS[kind](optimizer)
    follower, first = Schedulers(scheduler), {}
    for steps in [range(39), range(20, 30), range(3, 39), range(9)]:
        follower = Schedulers(scheduler) if restarts else follower
        for step in steps:
            follower.note(Note(0, step, 1, 0))
            follower.move_to(step)
            assert settings_of(optimizer) == first.setdefault(step, settings_of(optimizer))
            optimizer.step()
            scheduler.step()


@pytest.mark.parametrize("cuts_first", [False, True])
@pytest.mark.parametrize("cut_at", [4, 12])
def test_a_repeated_step_keeps_the_loops_own_cut_of_the_rate(cut_at, cuts_first):
    optimizer = make_optimizer(1.0)
    scheduler = kinds.ExponentialLR(optimizer, 0.5)
    follower, group = Schedulers(scheduler), optimizer.param_groups[0]
    for turn in range(20):
        follower.move_to(turn // 4)
        assert follower.step == turn // 4
        assert group["lr"] == 0.5**follower.step / (8 if turn > cut_at else 1)
        optimizer.step()
        group["lr"] /= 8 if turn == cut_at and cuts_first else 1
        scheduler.step()
        group["lr"] /= 8 if turn == cut_at and not cuts_first else 1


@pytest.mark.parametrize("make", [kinds.LinearLR, lambda x: kinds.LambdaLR(x, lambda at: 0.9**at)])
def test_steps_are_skipped_and_repeated_without_reading_a_rate_that_is_a_tensor(make):
    """A read would wait for a device. On the meta device it raises."""
    optimizer = make_optimizer(1.0)
    optimizer.param_groups[0]["lr"] = torch.ones((), device="meta")
    scheduler = make(optimizer)
    follower = Schedulers(scheduler)
    for step in (0, 3, 3, 4):
        follower.move_to(step)
        assert scheduler.last_epoch == step
        optimizer.step()
        scheduler.step()


class Own(kinds.StepLR):
    pass


@pytest.mark.parametrize("rate", [1.0, torch.tensor(1.0)])
@pytest.mark.parametrize(
    ("kind", "cuts_first"),
    [
        (kinds.StepLR, False),
        (kinds.StepLR, True),
        (Own, False),
        (Own, True),
    ],
)
def test_a_repeated_step_keeps_a_second_cut_and_one_beside_any_scheduler(kind, cuts_first, rate):
    optimizer = make_optimizer(rate)
    scheduler = kind(optimizer, 1, 0.25)
    follower, group = Schedulers(scheduler), optimizer.param_groups[0]
    for cuts in range(4):
        follower.move_to(0)
        assert group["lr"] == 2**-cuts
        optimizer.step()
        group["lr"] /= 1 + cuts_first
        scheduler.step()
        group["lr"] /= 2 - cuts_first


def test_a_scheduler_with_a_state_that_can_not_be_put_back_refuses_to_repeat_a_step():
    class Listed(kinds.LRScheduler):
        rates = iter(range(100, 0, -1))

        def get_lr(self):
            return [next(self.rates)]

    scheduler = Listed(make_optimizer(1.0))
    follower = Schedulers(scheduler)
    follower.move_to(0)
    scheduler.optimizer.step()
    scheduler.step()
    with pytest.raises(headwater.HeadwaterError, match="another rate when it repeats a step"):
        follower.move_to(0)


@pytest.mark.parametrize("first_step", [0, 11])
def test_every_cut_after_the_end_of_a_warm_up_stays(run, first_step):
    """A checkpoint from after the end has the scheduler a step past it."""
    loop = Climber(run)
    warm_up = kinds.LinearLR(loop.optimizer, total_iters=10)
    plateau = kinds.ReduceLROnPlateau(loop.optimizer, factor=0.5, patience=0)
    loop.optimizer.step()
    for _ in range(first_step):
        warm_up.step()
    for turn in range(80):
        loop.site.catch_up(warm_up, start=-first_step, end=10)
        assert warm_up.last_epoch <= max(10, first_step)
        loop.climb(1, after=warm_up.step)
        if turn % 10 == 5 and turn > 30:
            plateau.step(1)
    assert loop.optimizer.param_groups[0]["lr"] == pytest.approx(RATE / 16)


def test_a_repeated_step_keeps_a_cut_of_the_base_rate():
    optimizer = make_optimizer(1.0)
    scheduler = kinds.LambdaLR(optimizer, lambda step: 1 + step)
    follower = Schedulers(scheduler)
    for _ in range(3):
        follower.move_to(0)
        optimizer.step()
        scheduler.step()
        scheduler.base_lrs = [rate / 2 for rate in scheduler.base_lrs]
    follower.move_to(0)
    follower.move_to(2)
    assert optimizer.param_groups[0]["lr"] == 3 / 8


def test_a_repeated_step_keeps_the_loops_own_momentum():
    optimizer = make_optimizer(1.0)
    scheduler = kinds.ExponentialLR(optimizer, 0.5)
    follower = Schedulers(scheduler)
    follower.move_to(0)
    optimizer.step()
    scheduler.step()
    optimizer.param_groups[0]["momentum"] = 0.5
    follower.move_to(0)
    assert settings_of(optimizer) == [1, 0.5]


@pytest.mark.parametrize(
    ("make", "edit"),
    [
        (lambda o: kinds.OneCycleLR(o, 0.1, total_steps=40), lambda rate: rate / 2),
        (lambda o: kinds.LambdaLR(o, lambda step: 1 / (1 + step)), lambda rate: rate / 2),
        (lambda o: kinds.CosineAnnealingLR(o, 40, 1e-12), lambda rate: max(rate, 0.01)),
    ],
    ids=["one cycle", "scaled", "floor"],
)
def test_an_edit_of_every_rate_does_not_add_up_in_repeated_steps(make, edit):
    def rates(steps):
        optimizer = make_optimizer()
        scheduler, group = make(optimizer), optimizer.param_groups[0]
        follower = Schedulers(scheduler)
        for step in steps:
            follower.move_to(step)
            yield group["lr"]
            optimizer.step()
            scheduler.step()
            group["lr"] = edit(group["lr"])
        yield group["lr"]

    alone, steps = list(rates(range(40))), [turn // 4 for turn in range(160)]
    for step, rate in zip(steps, rates(steps), strict=False):
        assert rate in [pytest.approx(each) for each in alone[step : step + 2]]


def test_a_loop_that_changes_the_rate_at_every_step_still_follows_the_run():
    optimizer = make_optimizer()
    scheduler = kinds.ExponentialLR(optimizer, 0.9)
    follower = Schedulers(scheduler)
    for turn in range(40):
        follower.move_to(turn // 4)
        assert follower.step == turn // 4
        optimizer.step()
        scheduler.step()
        optimizer.param_groups[0]["lr"] *= 0.99


def test_a_container_like_torchtitans_moves_all_its_schedulers():
    optimizers = [make_optimizer(1.0), make_optimizer(2.0)]
    container = SimpleNamespace(schedulers=[kinds.LambdaLR(each, float) for each in optimizers])
    Schedulers(container).move_to(7)
    assert [each.param_groups[0]["lr"] for each in optimizers] == [7, 14]


def test_accelerates_scheduler_makes_a_step_for_each_process(monkeypatch):
    optimizer = make_optimizer(1.0)
    wrapped = Accelerator(cpu=True).prepare(optimizer, kinds.LambdaLR(optimizer, float))[1]
    monkeypatch.setattr(
        "accelerate.state.AcceleratorState", lambda: SimpleNamespace(num_processes=4)
    )
    follower = Schedulers(wrapped)
    follower.move_to(7)
    assert (follower.step, optimizer.param_groups[0]["lr"]) == (7, 28)


def test_accelerates_wrapper_for_deepspeed_makes_one_step_for_all_processes(monkeypatch):
    optimizer = make_optimizer(1.0)
    wrapped = DeepSpeedSchedulerWrapper(kinds.LambdaLR(optimizer, float), optimizer)
    monkeypatch.setattr(
        "accelerate.state.AcceleratorState", lambda: SimpleNamespace(num_processes=4)
    )
    schedule_of(wrapped).move_to(7)
    assert optimizer.param_groups[0]["lr"] == 7


def test_a_scheduler_that_goes_on_without_counting_is_named():
    optimizer = make_optimizer()
    follower = Schedulers(WarmUp(optimizer, kinds.StepLR(optimizer, 30), counts=False))
    follower.move_to(5)
    with pytest.raises(headwater.HeadwaterError, match="WarmUp made a step that its last_epoch"):
        follower.move_to(6)


def test_what_is_no_scheduler_is_named():
    with pytest.raises(headwater.HeadwaterError, match="a str is no torch scheduler"):
        Schedulers("cosine")


def test_a_site_with_four_times_the_steps_ends_with_the_others(run):
    fast = Climber(run, tokens_per_step=1)
    slow = Climber(run, tokens_per_step=16, region="south")

    def both():
        fast.climb(4, after=fast.site.catch_up)
        slow.climb(1, after=slow.site.catch_up)

    step_until(lambda: fast.site.catch_up() >= 400, both)
    assert slow.site.catch_up() >= 320


def test_a_schedule_follows_tokens_from_its_start(any_run):
    early = Climber(any_run, tokens_per_step=500)
    early.climb(20)
    early.site.leave(PATIENCE_S)
    late = Climber(any_run, tokens_per_step=100)
    step_until(lambda: late.site.progress.tokens == 10_000)
    scheduler = kinds.LambdaLR(late.optimizer, lambda step: 1 / (1 + step))
    assert late.site.catch_up(scheduler, per_tokens=1000, start=4000) == 6
    late.climb(30, after=scheduler.step)
    assert late.site.catch_up(scheduler, per_tokens=1000, start=4000) == scheduler.last_epoch == 9


def test_status_names_sites_with_the_same_batches_and_copies_of_the_model_work(any_run):
    def train(seed):
        model, dice = nn.Linear(8, 8), torch.Generator().manual_seed(seed)
        optimizer = torch.optim.AdamW(model.parameters())
        with any_run.join(headwater.join, model, optimizer):
            for _ in range(20):
                inputs = torch.randn(4, 8, generator=dice)
                model(inputs).square().sum().backward()
                optimizer.step()
            assert torch.equal(pickle.loads(pickle.dumps(model))(inputs), model(inputs))

    def is_named():
        status = json.loads(headwater_command("status", any_run.folder, "--json"))
        notes = [note["text"] for note in status["cluster"]["notes"]]
        return any("sites site-0 of north and site-2 of north send the" in each for each in notes)

    for seed in (1, 2, 1):
        train(seed)
    step_until(is_named)


def resumed(saved):
    scheduler = kinds.StepLR(make_optimizer(), 1)
    scheduler.load_state_dict(saved)
    return scheduler


def test_a_checkpoint_keeps_its_place_through_a_restart(run):
    scheduler = kinds.StepLR(make_optimizer(), 1)
    scheduler.last_epoch = 1000
    first = Climber(run)
    assert first.site.catch_up(scheduler, start=-1000) == 1000
    saved = copy.deepcopy(scheduler.state_dict())
    first.climb(50)
    first.finish()
    assert Climber(run).site.catch_up(resumed(saved), start=-1000) == 1050


def test_a_distributed_checkpoint_keeps_its_place_too(run):
    def parts():
        return {"site": Climber(run).site, "scheduler": kinds.StepLR(make_optimizer(), 1)}

    first = parts()
    first["scheduler"].last_epoch = 1000
    assert first["site"].catch_up(first["scheduler"], start=-1000) == 1000
    dcp.save(first, checkpoint_id=run.folder / "checkpoint")
    other = Climber(run)
    other.climb(50)
    other.finish()
    second = parts()
    dcp.load(second, checkpoint_id=run.folder / "checkpoint")
    step_until(lambda: second["site"].progress.steps == 50)
    assert second["site"].catch_up(second["scheduler"], start=-1000) == 1050


def test_a_scheduler_of_a_distributed_checkpoint_goes_back_with_the_run(run, tmp_path):
    def parts(run):
        return {"site": Climber(run).site, "scheduler": kinds.ExponentialLR(make_optimizer(), 0.9)}

    def train(steps):
        other = Climber(run)
        other.climb(steps)
        other.finish()

    train(20)
    back_up(run.folder, tmp_path / "backups")
    train(30)
    first = parts(run)
    step_until(lambda: first["site"].catch_up(first["scheduler"]) == 50)
    dcp.save(first, checkpoint_id=tmp_path / "checkpoint")
    with ShapedRun(tmp_path / "next", LocalRun.QUICK, "--from-backup", tmp_path / "backups") as new:
        second = parts(new)
        dcp.load(second, checkpoint_id=tmp_path / "checkpoint")
        scheduler = second["scheduler"]
        assert second["site"].catch_up(scheduler) == scheduler.last_epoch == 20
        assert settings_of(scheduler.optimizer)[0] == pytest.approx(0.1 * 0.9**20)


def test_a_scheduler_goes_back_though_the_run_has_passed_the_step_that_its_site_last_saw():
    scheduler = kinds.StepLR(make_optimizer(), 1)
    follower = Schedulers(scheduler)
    follower.note(Note(0, 10, 1, 0))
    follower.move_to(40)  # The site trains alone.
    follower.note(Note(0, 15, 1, 0, rewinds=1))
    follower.move_to(15)
    assert scheduler.last_epoch == 15


def test_a_fast_site_gains_no_lead_by_a_restart(run):
    scheduler = kinds.StepLR(make_optimizer(), 1)
    first = Climber(run)
    assert first.site.catch_up(scheduler, per_steps=100) == 0
    first.climb(50)
    scheduler.last_epoch = 1  # Its own count of an epoch was full.
    first.finish()
    assert Climber(run).site.catch_up(resumed(scheduler.state_dict()), per_steps=100) == 0


def test_a_checkpoint_of_another_run_needs_a_start(run, tmp_path):
    scheduler = kinds.StepLR(make_optimizer(), 1)
    first = Climber(run)
    first.climb(50)
    first.finish()
    assert Climber(run).site.catch_up(scheduler) == 50
    with LocalRun(tmp_path / "next") as second:
        site, loaded = Climber(second).site, resumed(scheduler.state_dict())
        with pytest.raises(headwater.HeadwaterError, match="start=-50,"):
            site.catch_up(loaded)
        assert site.catch_up(loaded, start=-50) == 50
