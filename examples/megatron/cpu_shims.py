"""Lets Megatron-Core 0.16 run on CPUs with gloo, and with no Transformer Engine.

Import it before Megatron.
"""

import os
from collections.abc import Callable
from contextlib import nullcontext
from functools import partial
from typing import Any

import torch

CUDA_TYPES = {torch.float32: "Float", torch.bfloat16: "BFloat16", torch.float16: "Half"}


def start_ranks() -> None:
    if torch.cuda.is_available():
        torch.cuda.set_device(int(os.environ["LOCAL_RANK"]))
    torch.distributed.init_process_group("nccl" if torch.cuda.is_available() else "gloo")


def prepare_load(optimizer: Any) -> None:
    """Without Transformer Engine, Megatron trains with torch's AdamW. It can load that only if it
    has a state already, and then asks the checkpoint for a count of steps that it doesn't have."""
    for part in optimizer.chained_optimizers:
        adam = part.optimizer
        if isinstance(adam, torch.optim.AdamW):
            for each in (each for group in adam.param_groups for each in group["params"]):
                moments = {key: torch.zeros_like(each) for key in ("exp_avg", "exp_avg_sq")}
                adam.state[each] = {"step": torch.zeros(()), **moments}
            part._set_main_param_and_optimizer_states = partial(_set_state, part)


def _set_state(part: Any, parameter: torch.Tensor, saved: dict[str, torch.Tensor]) -> None:
    group, place = part.model_param_group_index_map[parameter]
    state = part.optimizer.state[part.optimizer.param_groups[group]["params"][place]]
    state["step"] = state["step"].clone()  # All were given one tensor.
    type(part)._set_main_param_and_optimizer_states(
        part, parameter, saved | {"step": state["step"]}
    )


def _on_cpu(make: Callable[..., torch.Tensor]) -> Callable[..., torch.Tensor]:
    def made(*given: Any, **named: Any) -> torch.Tensor:
        return make(*given, **named | ({"device": "cpu"} if named.get("device") == "cuda" else {}))

    return made


def _type_on_cuda(tensor: torch.Tensor, *given: Any) -> Any:
    """Megatron's optimizers tell parameters apart by this name."""
    if given or tensor.dtype not in CUDA_TYPES:
        return torch._C.TensorBase.type(tensor, *given)
    return f"torch.cuda.{CUDA_TYPES[tensor.dtype]}Tensor"


if not torch.cuda.is_available():
    os.environ["TORCHDYNAMO_DISABLE"] = "1"
    import torch.distributed.checkpoint  # These must see torch as it is.
    import torch.distributed.fsdp
    import torch.utils._device

    torch.utils._device._device_constructors()  # It notes the functions that are replaced below.
    cuda: Any = torch.cuda
    cuda.current_device = lambda: "cpu"
    cuda.synchronize = lambda *_: None
    cuda.current_stream = cuda.default_stream = torch.cpu.current_stream
    cuda.Stream = torch.cpu.Stream
    cuda.Stream.record_event = lambda _: torch.cpu.Event()
    cuda.stream = lambda _: nullcontext()
    cuda.manual_seed = torch.default_generator.manual_seed
    cuda.get_rng_state = cuda.random.get_rng_state = lambda *_, **__: torch.get_rng_state()
    cuda._lazy_call = lambda *_, **__: None
    for name in ("tensor", "zeros", "ones", "empty"):
        setattr(torch, name, _on_cpu(getattr(torch, name)))
    for owner in (torch.Tensor, torch.nn.Module):
        owner.cuda = lambda self, *_, **__: self  # type: ignore[method-assign]
    torch.Tensor.type = _type_on_cuda  # type: ignore[assignment,method-assign]

    from megatron.core.transformer.moe import moe_utils, token_dispatcher

    vars(moe_utils).setdefault("te_general_gemm", None)  # It lacks that without Transformer Engine.
    token_dispatcher.maybe_move_tensor_to_cpu = lambda counts, as_numpy=False, **_: (
        counts.numpy() if as_numpy and torch.is_tensor(counts) else counts
    )
