"""torchft's outer optimizer: Nesterov's, or one that also whitens inner matrices, as Muon does."""

import torch
from model import ALPHABET
from systems import Settings

NEWTON_SCHULZ = (3.4445, -4.775, 2.0315)
ITERATIONS = 5


def whitened(step: torch.Tensor) -> torch.Tensor:
    """Has the step's size and singular vectors, and nearly equal singular values."""
    tall = step.shape[0] > step.shape[1]
    wide: torch.Tensor = (step.T if tall else step) / step.norm().clamp(min=1e-20)
    linear, cubic, quintic = NEWTON_SCHULZ
    for _ in range(ITERATIONS):
        gram = wide @ wide.T
        wide = linear * wide + (cubic * gram + quintic * gram @ gram) @ wide
    wide *= step.norm() / wide.norm().clamp(min=1e-20)
    return wide.T if tall else wide


class WhitenedNesterov(torch.optim.Optimizer):
    """Embeddings and the head take the plain step, which reaches the target sooner."""

    def __init__(self, tensors: list[torch.nn.Parameter], settings: Settings) -> None:
        super().__init__(tensors, {})
        self._constants = settings["outer_rate"], settings["whitened_rate"], settings["momentum"]

    @torch.no_grad()
    def step(self) -> None:  # type: ignore[override]
        plain_rate, whitened_rate, momentum = self._constants
        for tensor in self.param_groups[0]["params"]:
            velocity = self.state[tensor].setdefault("velocity", torch.zeros_like(tensor))
            step = tensor.grad + momentum * velocity.mul_(momentum).add_(tensor.grad)
            inner = tensor.ndim == 2 and min(tensor.shape) > ALPHABET
            tensor -= whitened_rate * whitened(step) if inner else plain_rate * step


def outer_optimizer(tensors: list[torch.nn.Parameter], settings: Settings) -> torch.optim.Optimizer:
    if "whitened_rate" in settings:
        return WhitenedNesterov(tensors, settings)
    return torch.optim.SGD(
        tensors, lr=settings["outer_rate"], momentum=settings["momentum"], nesterov=True
    )
