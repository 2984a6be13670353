"""Each site's say, and what one bad site can do, under the default update rule."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import headwater
import numpy as np
import pytest
import torch
from local_run import PATIENCE_S, LocalRun, step_until
from open_site import OpenSite
from safetensors.torch import load_file
from torch import nn


class Puller:
    """Its data pulls every weight to `target`. A batch's gradient has `noise` beside that."""

    def __init__(self, run, region, kind, target, batches=1, noise=0.0, **stated):
        self.target, self.noise = target, noise / batches**0.5
        self.model = nn.ParameterDict({"w": torch.full((4096,), 0.5)})
        self.optimizer = kind(self.model.parameters(), 0.03)
        options = {"region": region, "tokens_per_step": 1000 * batches, **stated}
        self.site = run.join(headwater.join, self.model, self.optimizer, **options)

    def step(self):
        weights = self.model["w"]
        weights.grad = weights.detach() - self.target + self.noise * torch.randn_like(weights)
        self.optimizer.step()


def exported_mean(run):
    return load_file(run.export())["w"].mean().item()


@pytest.mark.parametrize("region", ["north", "south"])
@pytest.mark.parametrize(
    ("kind", "noise"), [(torch.optim.SGD, 0), (torch.optim.Adam, 4)], ids=["sgd", "adam"]
)
def test_a_site_that_accumulates_four_batches_has_half_the_say(tmp_path, region, kind, noise):
    """The weights settle at the say of the site that pulls them to 1."""
    with LocalRun(tmp_path / "run", hub="") as run:
        quick = Puller(run, "north", kind, 0, noise=noise)
        accumulating = Puller(run, region, kind, 1, batches=4, noise=noise)
        for step in range(800):
            time.sleep(0.005)
            quick.step()
            if step % 4 == 0:
                accumulating.step()
        assert exported_mean(run) == pytest.approx(0.5, abs=0.05)


@pytest.mark.parametrize("region", ["north", "south"])
def test_a_burst_of_one_site_is_refused_and_the_site_is_told(tmp_path, region):
    with LocalRun(tmp_path / "run", hub="") as run:
        sound, bad = (
            Puller(run, at, torch.optim.SGD, 0.5, noise=0.1, largest_step=0.005)
            for at in ("north", region)
        )
        step_until(lambda: bad.site.version.number > 30, sound.step, bad.step)
        bad.target = 4.5  # Its gradient is 40 times its peer's.
        for _ in range(10):
            time.sleep(0.005)
            sound.step()
            bad.step()
        bad.target = 0.5
        settled = bad.site.version.number + 10
        step_until(lambda: bad.site.version.number > settled, sound.step, bad.step)

        assert exported_mean(run) < 0.55
        assert any("times what its" in each.refusal for each in bad.site.receipts)
        assert bad.site.receipts[0].verdict == "applied"
        assert not any(each.refusal for each in sound.site.receipts)


class Stepper:
    """Its steps are `rate` times noise, or times one direction if they `agree`."""

    def __init__(self, run, uses_torch, rate=1, region="north", **stated):
        self.rate, self.agree = rate, False
        self.model = nn.ParameterDict({"w": torch.ones(4096)})
        self.optimizer = torch.optim.SGD(self.model.parameters(), 1e-5) if uses_torch else None
        if self.optimizer:
            self.site = run.join(
                headwater.join,
                self.model,
                self.optimizer,
                tokens_per_step=10,
                region=region,
                **stated,
            )
        else:
            self.weights = np.ones(4096, np.float32)
            self.site = run.join(OpenSite, {"w": self.weights}, region=region, **stated)

    def step(self):
        gradient = self.rate * (torch.ones(4096) if self.agree else torch.randn(4096))
        if self.optimizer:
            self.model["w"].grad = gradient
            self.optimizer.step()
        else:
            self.weights -= 1e-5 * gradient.numpy()
            self.site.step(10)


@pytest.mark.parametrize("region", ["north", "south"])
def test_a_sound_site_counts_in_full_beside_an_only_peer_whose_rate_is_far_too_low(
    tmp_path, region
):
    with LocalRun(tmp_path / "run", hub=LocalRun.PREDICTABLE) as run:
        low = Stepper(run, False, 1, largest_step=1e-3)
        step_until(lambda: low.site.version.number > 10, low.step)
        sound = Stepper(run, False, 100, region, largest_step=1e-3)
        step_until(lambda: sound.site.version.number > 25, low.step, sound.step)
        sound.site.leave(PATIENCE_S)
        assert {(each.verdict, each.kept) for each in sound.site.receipts} == {("applied", 1)}


def test_no_number_of_wrong_sites_or_regions_vouch_for_each_other(tmp_path):
    with LocalRun(tmp_path / "run", hub=LocalRun.PREDICTABLE) as run:
        Stepper(run, False, largest_step=1e-5).site.leave(PATIENCE_S)
        wrong = [Stepper(run, False, 20, region) for region in ("north", "north", "south")]
        step_until(
            lambda: all(len(each.site.receipts) > 10 for each in wrong), *(x.step for x in wrong)
        )
        assert [each for site in wrong for each in site.site.receipts if not each.refusal] == []


def leave(site):
    with suppress(headwater.RefusedError):
        site.leave(PATIENCE_S)


def is_refused_after_an_outage(folder, uses_torch, *, rate, agree, alone):
    """400 noisy steps at 20 times the rate are as large as 400 sound ones that agree."""
    with LocalRun(folder / str(rate), hub=LocalRun.PREDICTABLE) as run:
        odd, *peers = sites = [Stepper(run, uses_torch, largest_step=1e-5) for _ in range(3)]
        for each in sites:
            each.agree = agree
        step_until(lambda: odd.site.version.number > 10, *(each.step for each in sites))
        run.crash()
        for _ in range(50):
            odd.step()
        odd.rate, before = rate, odd.site.receipts[-1].last_update
        for _ in range(400):
            odd.step()
        for each in peers * alone:
            each.site.close()
        run.start()
        if alone:
            leave(odd.site)
        else:
            back_at = odd.site.version.number + 10
            step_until(lambda: peers[0].site.version.number > back_at, *(x.step for x in peers))
            with ThreadPoolExecutor() as pool:
                leaving = pool.submit(leave, odd.site)
                step_until(leaving.done, *(each.step for each in peers))
                leaving.result()
        *earlier, last = (each for each in odd.site.receipts if each.first_update > before)
        assert not any("huge" in each.refusal for each in earlier)
        return "times what its" in last.refusal


@pytest.mark.parametrize("alone", [False, True], ids=["with peers", "alone"])
@pytest.mark.parametrize("uses_torch", [False, True], ids=["numpy", "torch"])
def test_steps_that_go_wrong_in_an_outage_are_refused(tmp_path, uses_torch, alone):
    assert not is_refused_after_an_outage(tmp_path, uses_torch, rate=1, agree=True, alone=alone)
    assert is_refused_after_an_outage(tmp_path, uses_torch, rate=20, agree=False, alone=alone)
