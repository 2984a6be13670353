"""Real training under the default rule: an export's buffers fit its weights."""

import copy

import headwater
import pytest
import torch
from local_run import LocalRun
from loops import exported
from torch import nn
from torch.nn import functional

FEATURES, CLASSES, EXPERTS = 32, 8, 16
CENTERS = 3 + torch.randn(CLASSES, FEATURES, generator=torch.Generator().manual_seed(0)) / 2


def batch_of(size, random):
    labels = torch.randint(CLASSES, (size,), generator=random)
    return CENTERS[labels] + torch.randn(size, FEATURES, generator=random), labels


def normalized():
    layers = [nn.Linear(FEATURES, 64), nn.BatchNorm1d(64), nn.ReLU(), nn.Linear(64, 64)]
    return nn.Sequential(*layers, nn.BatchNorm1d(64), nn.ReLU(), nn.Linear(64, CLASSES))


class Mixture(nn.Module):
    """Its bias evens out the experts' loads, by a step against each one's excess."""

    def __init__(self):
        super().__init__()
        self.router = nn.Linear(FEATURES, EXPERTS)
        self.experts = nn.Linear(FEATURES, EXPERTS * CLASSES)
        self.register_buffer("bias", torch.zeros(EXPERTS))

    def forward(self, inputs):
        inputs = inputs - 2.5
        scores = self.router(inputs).sigmoid()
        chosen = (scores + self.bias).topk(2).indices
        self.loads = chosen.flatten().bincount(minlength=EXPERTS) / (chosen.numel() / EXPERTS)
        if self.training:
            self.bias += 0.004 * (1 - self.loads).sign()
        gates = torch.zeros_like(scores).scatter(1, chosen, scores.gather(1, chosen))
        return torch.einsum("be,bec->bc", gates, self.experts(inputs).view(-1, EXPERTS, CLASSES))


def trained_export(folder, build, seed=0, steps=400, **stated):
    """Four sites in two regions. Returns a model with the export."""
    torch.manual_seed(seed)
    random = torch.Generator().manual_seed(seed)
    with LocalRun(folder / "run", hub="") as run:
        loops = []
        for region in ["north", "south"] * 2:
            model = build()
            optimizer = torch.optim.Adam(model.parameters(), 2e-3)
            site = run.join(
                headwater.join, model, optimizer, region=region, tokens_per_step=256, **stated
            )
            loops.append((model, optimizer, site))
        for step in range(steps):
            for model, optimizer, _ in loops:
                optimizer.param_groups[0]["lr"] = 2e-3 * (1 - step / steps)
                inputs, labels = batch_of(256, random)
                optimizer.zero_grad()
                functional.cross_entropy(model(inputs), labels).backward()
                optimizer.step()
        for _, _, site in loops:
            site.leave(120)
        model = build()
        model.load_state_dict(exported(run))
    return model.eval()


@torch.no_grad()
def loss_of(model):
    inputs, labels = batch_of(20_000, torch.Generator().manual_seed(99))
    return functional.cross_entropy(model(inputs), labels).item()


def with_buffers_of(model, other):
    mixed = copy.deepcopy(model)
    mixed.load_state_dict(dict(other.named_buffers()), strict=False)
    return mixed


def test_batch_norms_statistics_are_as_good_as_those_of_the_test_data(tmp_path):
    model = trained_export(tmp_path, normalized)
    best = loss_of(copy.deepcopy(model).train())
    assert loss_of(model) == pytest.approx(best, rel=0.03)
    assert loss_of(with_buffers_of(model, normalized())) > 1.5 * best


def test_a_routers_bias_evens_out_its_experts(tmp_path):
    model = trained_export(tmp_path, Mixture, buffers=["bias"])
    unbiased = with_buffers_of(model, Mixture())
    assert loss_of(model) < 1.02 * loss_of(unbiased)
    assert model.loads.max() < 1.3 < 1.4 < unbiased.loads.max()
