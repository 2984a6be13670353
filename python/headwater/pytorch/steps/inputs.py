"""Notes which batch each step was trained on."""

import functools
from typing import Any

import torch
from torch import nn

from headwater.batches import digest_of, digest_of_step
from headwater.pytorch.devices.bus import is_capturing
from headwater.pytorch.model.sampled import Values, spread_over
from headwater.pytorch.steps.edits import Edits
from headwater.pytorch.steps.optimizers import tensors_in

MOST_TENSORS = 4


class Inputs:
    """Samples the inputs of a step's first forward pass, or the step itself if it sees none."""

    def __init__(self, model: nn.Module) -> None:
        self._samples: list[torch.Tensor] = []
        self._digest: int | None = None
        self._model, self._compiled = model, model._compiled_call_impl
        # Unlike a hook, this isn't in the way of a compiler, and isn't copied with the model.
        # A wrapper such as Fabric's would pass an assignment on to the model inside it.
        if not isinstance(model, torch.jit.ScriptModule):
            vars(model)["_compiled_call_impl"] = self
            _spare_replicas()

    def close(self) -> None:
        if vars(self._model).get("_compiled_call_impl") is self:
            vars(self._model)["_compiled_call_impl"] = self._compiled

    def __call__(self, *given: object, **named: object) -> object:
        self._look(given, named)
        return (self._compiled or self._model._call_impl)(*given, **named)

    def __reduce__(self) -> tuple[object, ...]:
        """For modules that copy all their attributes. They get None."""
        return type(None), ()

    @property
    def has_open_pass(self) -> bool:
        """Whether the model has been called with gradients on since the last step."""
        return bool(self._samples)

    def after_step(self, edits: Edits) -> None:
        samples, self._samples = self._samples, []
        if samples:
            edits.readings.read(torch.cat(samples), self._use)
        elif self._digest is None:
            self._digest = digest_of_step(*edits.last_step)

    def take_digest(self) -> int | None:
        digest, self._digest = self._digest, None
        return digest

    def _use(self, sample: Values) -> None:
        self._digest = digest_of([sample.tobytes()])

    def _look(self, *inputs: object) -> None:
        if torch.compiler.is_compiling() or self._samples or not torch.is_grad_enabled():
            return
        if is_capturing():
            return
        tensors = [each for each in tensors_in(inputs) if _is_readable(each)]
        views = [spread_over(each) for each in tensors[:MOST_TENSORS]]
        self._samples = [view.to(views[0].device, torch.float64, copy=True) for view in views]


@functools.cache
def _spare_replicas(kind: Any = nn.Module) -> None:
    """DataParallel's replicas get the model's attributes, and would call the model itself."""
    replicate = kind._replicate_for_data_parallel

    @functools.wraps(replicate)
    def spared(module: nn.Module) -> Any:
        replica = replicate(module)
        if isinstance(vars(replica).get("_compiled_call_impl"), Inputs):
            del vars(replica)["_compiled_call_impl"]
        return replica

    kind._replicate_for_data_parallel = spared


def _is_readable(tensor: torch.Tensor) -> bool:
    is_odd = tensor.is_nested or tensor.is_meta or torch.jit.is_tracing()  # type: ignore[attr-defined,no-untyped-call]
    is_wrapped = torch._C._functorch.is_functorch_wrapped_tensor(tensor)
    return type(tensor) is torch.Tensor and not (is_odd or is_wrapped) and tensor.numel() > 0
