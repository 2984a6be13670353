"""A transformer with mixtures of experts, which a bias on the router's scores keeps in balance."""

import math

import torch
from torch import Tensor

import models
from models import Shape, linear, norm

WIDTH = 64
LAYERS = 2
EXPERTS = 8
CHOSEN = 2
LAYER_TENSORS = 3 + 2 * EXPERTS


def shapes() -> list[Shape]:
    table, attend, project, up, down, head = models.transformer_shapes(WIDTH, 1, expansion=1)
    router = Shape(EXPERTS, WIDTH, 0.5 / math.sqrt(WIDTH))
    return [table, *[attend, project, router, *[up] * EXPERTS, *[down] * EXPERTS] * LAYERS, head]


def network(weights: list[Tensor], bias: Tensor, text: Tensor) -> tuple[Tensor, Tensor]:
    """Returns the loss and the experts' loads. Those and `bias` are by site, layer and expert."""
    hidden, loads = models.look_up(weights[0], text[..., :-1]), []
    for layer in range(LAYERS):
        attend, project, router, *experts = weights[1 + layer * LAYER_TENSORS :][:LAYER_TENSORS]
        hidden = hidden + models.attention(hidden, attend, project, text.shape[-1] - 1)
        inputs = norm(hidden)
        scores = linear(inputs, router).sigmoid()
        best = (scores + bias[:, layer, None]).topk(CHOSEN).indices
        chosen = torch.zeros_like(scores).scatter(-1, best, 1)
        loads.append(chosen.sum(1))
        gates = CHOSEN * scores * chosen / (scores * chosen).sum(-1, keepdim=True)
        # At this size it is quicker to run every expert, and to gate most of them to zero.
        inner = linear(inputs, torch.cat(experts[:EXPERTS], 1)).relu()
        gated = inner.view(*gates.shape, -1) * gates[..., None]
        hidden = hidden + linear(gated.flatten(2), torch.cat(experts[EXPERTS:], 2))
    return models.entropy(linear(norm(hidden), weights[-1]), text[..., 1:]), torch.stack(loads, 1)


class Mixture:
    """Holds the routers' biases. After each batch they move by `pace`, away from busy experts.

    As in a run, each site keeps its own bias, and a version holds their mean. Sites that share
    their weights, as in synchronous training, also share one bias, which follows all their loads.
    """

    def __init__(self, pace: float) -> None:
        self.pace = pace
        self.bias = torch.zeros(1, LAYERS, EXPERTS)

    def train(self, weights: list[Tensor], text: Tensor) -> Tensor:
        loss, loads = network(weights, self.bias, text)
        if weights[0].stride(0) == 0:
            loads = loads.sum(0, keepdim=True)
        self.bias = self.bias + self.pace * (loads.mean(-1, keepdim=True) - loads).sign()
        return loss

    def judge(self, weights: list[Tensor], text: Tensor) -> dict[str, float]:
        loss, loads = network(weights, self.bias.mean(0, keepdim=True), text)
        return {"loss": loss.item(), "busiest": (loads.max() / loads.mean()).item()}
