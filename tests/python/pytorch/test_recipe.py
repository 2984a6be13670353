"""The run's recipe, as PyTorch loops meet it under default settings."""

import json
import math

import headwater
import pytest
import torch
from headwater import HeadwaterError, RefusedError
from known_bug import known_bug
from local_run import PATIENCE_S, LocalRun, headwater_command, step_until
from test_miscounts import reason_of
from torch import nn
from torch.optim import SGD, AdamW, lr_scheduler
from transformers.optimization import Adafactor, AdafactorSchedule

PEAK = 0.01


@pytest.fixture(autouse=True)
def _no_usual_step(monkeypatch):
    monkeypatch.delenv("HEADWATER_LARGEST_STEP")


class Loop:
    """A small regression. `rate` gives each step's by hand, and `scale` multiplies the loss."""

    def __init__(self, run, make=lambda model: AdamW(model.parameters(), PEAK), rate=None, **join):
        self.model = nn.Sequential(nn.Linear(16, 32), nn.Tanh(), nn.Linear(32, 1))
        made = make(self.model)
        self.optimizers = made if isinstance(made, list) else [made]
        self.rate, self.scale, self.after_step = rate, 1, lambda: None
        self.site = run.join(headwater.join, self.model, self.optimizers, **join)

    def step(self):
        rows = torch.randn(8, 16)
        self.model.zero_grad()
        (self.scale * (self.model(rows) - rows[:, :1]).square().mean()).backward()
        for optimizer in self.optimizers:
            if self.rate:
                optimizer.param_groups[0]["lr"] = self.rate(self.site.catch_up())
            optimizer.step()
        self.after_step()

    def weights(self):
        return nn.utils.parameters_to_vector(self.model.parameters()).detach()

    def refusals(self):
        return [each.refusal for each in self.site.receipts if each.refusal]


def train(steps, *loops):
    goal = loops[0].site.progress.steps + steps
    step_until(lambda: loops[0].site.progress.steps >= goal, *(each.step for each in loops))


def all_work_counts(*loops):
    for loop in loops:
        loop.site.leave(PATIENCE_S)
    return [loop.refusals() for loop in loops] == [[]] * len(loops)


def recipe_of(run, *changes):
    return json.loads(headwater_command("recipe", run.folder, "--json", *changes))


def warm_up(step):
    return PEAK * min(1, step / 60)


@pytest.mark.parametrize("made_with", [{"lr": PEAK}, {"lr": 0}, {"lr": 1}, {"lr": 1e-7}, {}])
def test_a_warm_up_by_hand_needs_no_line_and_ends_as_the_ceiling(run, made_with):
    def join(region):
        return Loop(
            run, lambda model: AdamW(model.parameters(), **made_with), warm_up, region=region
        )

    loops = [join("north"), join("south")]
    train(30, *loops)
    loops.append(join("south"))
    train(200, *loops)
    loops.append(join("north"))
    train(10, *loops)
    assert recipe_of(run)["rates"] == {"AdamW": pytest.approx(PEAK)}
    loops[1].rate = lambda _: 15 * PEAK
    with pytest.raises(RefusedError, match=r"is 0\.15, and the run's highest is 0\.01"):
        loops[1].step()
    assert all_work_counts(*loops)


def with_muon(model):
    others = [each for each in model.parameters() if each is not model[0].weight]
    return [torch.optim.Muon([model[0].weight], 0.2), AdamW(others, PEAK)]


def with_groups(model):
    groups = [{"params": model[0].parameters(), "lr": PEAK / 50}, {"params": model[2].parameters()}]
    return AdamW(groups, PEAK)


def test_sites_may_differ_in_all_but_the_ceiling_and_status_names_how(run):
    loops = [
        Loop(run),
        Loop(run, lambda model: AdamW(model.parameters(), PEAK, (0.9, 0.95)), name="beta"),
        Loop(run, lambda model: AdamW(model.parameters(), PEAK / 100), name="low"),
        Loop(run, lambda model: torch.optim.Adam(model.parameters(), 2 * PEAK), region="south"),
        Loop(run, with_muon, region="south"),
        Loop(run, with_groups),
        Loop(run, rate=lambda step: PEAK / 100 if 20 < step < 40 else PEAK),
    ]
    loops.append(Loop(run, lambda model: AdamW(model.parameters())))
    cycle = lr_scheduler.OneCycleLR(loops[-1].optimizers[0], 3 * PEAK / 10, total_steps=10**4)
    loops[-1].after_step = cycle.step
    train(60, *loops)
    assert "AdamW.betas is 0.9,0.95, and the run's is 0.9,0.999" in reason_of(run, "north", "beta")
    assert "for AdamW is 0.0001, and the run's is 0.01" in reason_of(run, "north", "low")
    assert all_work_counts(*loops)


def test_a_group_or_an_optimizer_that_comes_in_mid_run_may_have_a_higher_rate(run):
    first, second = loops = [Loop(run, lambda x: AdamW(x[0].parameters(), 1e-4)) for _ in "12"]
    train(40, *loops)
    second.optimizers[0].add_param_group({"params": second.model[2].parameters(), "lr": PEAK})
    first.optimizers = [torch.optim.RMSprop(first.model.parameters(), PEAK)]
    train(40, *loops)
    assert all_work_counts(*loops)


def test_a_new_optimizer_for_the_same_parameters_keeps_to_the_ceiling(run):
    loop = Loop(run)
    train(40, loop)
    loop.optimizers = [AdamW(loop.model.parameters(), 100 * PEAK)]
    with pytest.raises(RefusedError, match=r"is 1, and the run's highest is 0\.01"):
        loop.step()
    assert recipe_of(run)["rates"] == {"AdamW": PEAK}


def test_an_optimizer_of_another_class_is_refused_if_its_steps_are_far_too_large(run):
    train(5, Loop(run))
    refusal = None
    try:
        Loop(run, lambda model: torch.optim.RMSprop(model.parameters(), 100 * PEAK)).step()
    except RefusedError as error:
        refusal = error
    with known_bug("each class takes its ceiling from its own first site"):
        assert refusal


def test_a_site_with_a_hundred_times_the_weight_decay_gets_no_work_in(run):
    sound = Loop(run, lambda model: AdamW(model.parameters(), PEAK, weight_decay=0.1))
    odd = Loop(run, lambda model: AdamW(model.parameters(), PEAK, weight_decay=10))
    step_until(lambda: odd.site.receipts, sound.step, odd.step)
    with known_bug("that decay fits Adam's largest step"):
        assert odd.refusals()


@pytest.mark.parametrize(
    "make",
    [
        torch.optim.Adam,
        torch.optim.NAdam,
        torch.optim.RAdam,
        torch.optim.Adamax,
        torch.optim.Adagrad,
        torch.optim.Adafactor,
        lambda parameters, rate: torch.optim.RMSprop(parameters, rate / 10, momentum=0.9),
    ],
)
def test_no_update_is_refused_when_the_gradients_leap(run, make):
    loop = Loop(run, lambda model: make(model.parameters(), PEAK))
    loop.scale = 1e-4
    train(60, loop)
    loop.scale = 1
    train(40, loop)
    assert all_work_counts(loop)


def test_adafactors_steps_may_grow_with_weights_that_came_from_the_run(run):
    def make(model):
        nn.init.normal_(model[0].weight, std=30)
        return torch.optim.Adafactor(model.parameters())

    loops = [Loop(run, make), Loop(run, lambda model: torch.optim.Adafactor(model.parameters()))]
    train(30, *loops)
    assert all_work_counts(*loops)


def test_an_adafactor_that_picks_its_own_rates_may_have_a_scheduler(run):
    def make(model):
        optimizer = Adafactor(model.parameters(), lr=None, warmup_init=False)
        AdafactorSchedule(optimizer)
        return optimizer

    loop = Loop(run, make)
    train(20, loop)
    assert all_work_counts(loop)


def test_a_site_of_the_first_ones_name_in_another_region_is_not_the_first(run):
    first = Loop(run, name="one")
    with pytest.raises(RefusedError, match="highest is"):
        Loop(run, rate=lambda _: 100 * PEAK, region="south", name="one").step()
    assert recipe_of(run)["first_site"] == "north/one"
    first.step()


def test_a_site_in_bf16_at_a_tiny_rate_is_not_refused_for_its_rounding(run):
    wide = Loop(run, lambda model: AdamW(model.parameters(), 1e-6))
    narrow = Loop(run, lambda model: AdamW(model.bfloat16().parameters(), 1e-6))
    narrow.model.register_forward_pre_hook(lambda _, rows: rows[0].bfloat16())
    train(30, wide, narrow)
    assert all_work_counts(wide, narrow)


def test_a_wrong_peak_is_refused_at_join_until_the_operator_raises_the_ceiling(run):
    def next_phase():
        return Loop(run, lambda model: AdamW(model.parameters(), 8 * PEAK), region="south")

    train(5, Loop(run))
    with pytest.raises(RefusedError, match=r"0\.08, and the run's is 0\.01.*--rate AdamW=0\.08"):
        next_phase()
    assert recipe_of(run, "--rate=AdamW=0.08")["declared"]
    step_until(lambda: recipe_of(run)["rates"] == {"AdamW": 0.08})
    loop = next_phase()
    train(20, loop)
    assert all_work_counts(loop)


def test_the_operator_corrects_a_first_site_that_had_a_wrong_rate(run):
    wrong = Loop(run, lambda model: AdamW(model.parameters(), 30 * PEAK))
    sound = Loop(run, name="sound")
    assert "is 0.01, and the run's is 0.3" in reason_of(run, "north", "sound")
    recipe_of(run, f"--rate={PEAK}")
    with pytest.raises(RefusedError, match=r"is 0\.3, and the run's highest is 0\.01"):
        step_until(lambda: False, wrong.step, sound.step)
    train(10, sound)
    assert all_work_counts(sound)


def test_a_rate_that_goes_wrong_in_an_outage_is_stopped_before_its_step(tmp_path):
    with LocalRun(tmp_path / "run") as run:
        odd, peer = Loop(run), Loop(run, region="south")
        train(40, odd, peer)
        run.crash()
        for _ in range(50):
            odd.step()
        before, odd.rate = odd.weights(), lambda _: 100 * PEAK
        with pytest.raises(RefusedError, match=r"is 1, and the run's highest is 0\.01"):
            odd.step()
        assert torch.equal(odd.weights(), before)
        odd.rate = lambda _: PEAK
        odd.step()
        run.start()
        train(10, odd, peer)
        odd.site.leave(PATIENCE_S)
        peer.site.leave(PATIENCE_S)
        with pytest.raises(RefusedError, match="peak learning rate"):
            Loop(run, lambda model: AdamW(model.parameters(), 20 * PEAK))


def test_sgd_is_asked_for_a_largest_step_and_a_wrong_loss_scale_stays_out(run):
    def sgd(model):
        return SGD(model.parameters(), 0.02)

    with pytest.raises(RefusedError, match=r"SGD's steps.*largest_step=X"):
        Loop(run, sgd)
    sound, odd = Loop(run, sgd, largest_step=0.01), Loop(run, sgd, region="south")
    train(20, sound, odd)
    odd.scale = 100
    step_until(lambda: len(odd.refusals()) > 5, sound.step, odd.step)
    assert "times what its" in odd.refusals()[0] or "not finite" in odd.refusals()[0]
    odd.site.close()
    assert all_work_counts(sound)
    assert max(abs(each).max() for each in run.exported().values()) < 2
    with pytest.raises(RefusedError, match=r"largest step is 1, and the run's is 0\.01"):
        Loop(run, sgd, largest_step=1)
    with pytest.raises(RefusedError, match=r"for SGD is 2, and the run's is 0\.02"):
        Loop(run, lambda model: SGD(model.parameters(), 2))


def test_small_tensors_may_move_far_more_than_the_largest_step_in_a_long_update(tmp_path):
    with LocalRun(tmp_path / "run") as run:
        model = nn.ParameterDict({"large": torch.ones(1 << 18), "small": torch.ones(64)})
        optimizer = SGD(model.parameters(), 1e-4)
        site = run.join(headwater.join, model, optimizer, largest_step=1e-4)
        run.crash()
        for _ in range(100):
            model["small"].grad = 60 * torch.randn(64)
            optimizer.step()
        run.start()
        site.leave(PATIENCE_S)


def test_a_declared_edit_may_be_far_larger_than_a_step(run):
    loop = Loop(run, lambda model: AdamW(model.parameters(), 1e-5))
    train(10, loop)
    with loop.site.editing(), torch.no_grad():
        loop.model[0].weight.add_(3)
    train(20, loop)
    assert all_work_counts(loop)
    assert run.exported()["0.weight"].mean() > 2


def test_a_declared_recipe_stops_a_site_that_differs_in_any_part(run):
    schedule = "--schedule=0:0", f"--schedule=60:{PEAK}"
    recipe_of(run, *schedule, "--setting=AdamW.betas=0.9,0.999", "--step-tokens=100")
    recipe_of(run, "--setting=AdamW.eps=1e-8")
    sound = Loop(run, rate=warm_up, tokens_per_step=100)
    train(100, sound)
    with pytest.raises(RefusedError, match=r"betas is 0\.9,0\.95, and the run's is 0\.9,0\.999"):
        Loop(run, lambda model: AdamW(model.parameters(), PEAK, (0.9, 0.95)))
    with pytest.raises(RefusedError, match=r"is 0\.0001, and the run's schedule has 0\.01"):
        Loop(run, rate=lambda _: PEAK / 100, tokens_per_step=100).step()
    with pytest.raises(RefusedError, match="800 tokens in a step, and the run's recipe allows 100"):
        Loop(run, tokens_per_step=800).step()
    sound.optimizers[0].param_groups[0]["betas"] = 0.5, 0.999
    with pytest.raises(RefusedError, match=r"betas is 0\.5,0\.999"):
        sound.step()
    assert all_work_counts(sound)


@pytest.mark.parametrize("figure", [0, -1, math.nan, "0.1"])
@pytest.mark.parametrize("name", ["peak_rate", "largest_step"])
def test_a_bad_figure_is_named(name, figure):
    model = nn.Linear(1, 1)
    with pytest.raises(HeadwaterError, match=f"{name} is .*; give a positive number"):
        headwater.join(model, AdamW(model.parameters()), **{name: figure})
