"""A few values of each tensor: enough to tell what happened to it, and cheap at every step."""

from collections.abc import Callable, Sequence
from functools import partial

import numpy as np
import numpy.typing as npt
import torch
from torch.distributed.tensor import DTensor

from headwater._native import sample_stride

PLAIN_TYPES = (torch.Tensor, torch.nn.Parameter)

Values = npt.NDArray[np.float64]
Flags = npt.NDArray[np.bool_]


def plain(tensor: torch.Tensor) -> torch.Tensor:
    """The ordinary tensor that holds this rank's values of a sharded, sparse or quantized one."""
    if isinstance(tensor, DTensor):  # to_local() takes ten times as long.
        return plain(tensor._local_tensor)
    tensor = tensor.detach()
    if hasattr(tensor, "__tensor_flatten__"):
        inner = [getattr(tensor, name) for name in tensor.__tensor_flatten__()[0]]
        return plain(max(inner, key=torch.numel))
    if tensor.layout != torch.strided:
        return plain(tensor.to_sparse().coalesce().values())
    if tensor.is_quantized:
        return tensor.int_repr()
    return torch.view_as_real(tensor) if tensor.is_complex() else tensor


def flat_of(tensor: torch.Tensor) -> torch.Tensor:
    """Torch takes one value or none for contiguous at any stride, but then shows no bytes."""
    values = tensor.reshape(-1)
    return values.as_strided([len(values)], [1]) if len(values) <= 1 else values


def in_memory_order(tensor: torch.Tensor) -> torch.Tensor:
    """It is contiguous unless the tensor has gaps."""
    return tensor.permute(_order_of(tensor))


def _order_of(tensor: torch.Tensor) -> list[int]:
    return sorted(range(tensor.ndim), key=tensor.stride, reverse=True)


def spread_over(tensor: torch.Tensor) -> torch.Tensor:
    """A view of values from all over `tensor`."""
    tensor = in_memory_order(plain(tensor))
    while not tensor.is_contiguous():
        tensor = tensor[0]
    return tensor.view(-1)[:: sample_stride(tensor.numel())]


def as_values(view: torch.Tensor) -> Values:
    return view.double().cpu().numpy()


def mean_square_between(before: Values, after: Values, shares: Values) -> float:
    """Places that aren't finite, such as a mask's, count as unmoved."""
    with np.errstate(all="ignore"):
        squares = np.square(after - before) * shares
        return float(squares.sum(where=np.isfinite(squares)))


def differ(left: Values, right: Values) -> Flags:
    """Unlike !=, it finds a NaN the same as itself."""
    return np.not_equal(left.view(np.int64), right.view(np.int64))


class Sampler:
    """Reads the same places of some tensors again and again, with one operation for each type."""

    def __init__(self) -> None:
        self._addresses: list[int] | None = None
        self._groups: list[list[torch.Tensor]] = []
        self._order = torch.zeros(0, dtype=torch.int64, device="cpu")
        self._tensor_of = np.zeros(0, np.intp)
        self.shares: Values = np.zeros(0)  # Of all the tensors' values, for each in the sample.
        self._first_orders: dict[tuple[int, torch.Size], list[int]] = {}
        self._takes: list[Callable[[], object]] = []  # These refill the samples that are no views.

    def take(self, tensors: Sequence[torch.Tensor]) -> Values:
        return as_values(self.gather(tensors))

    def gather(self, tensors: Sequence[torch.Tensor]) -> torch.Tensor:
        """The sample as float64, where the first tensor is. Nothing waits for a device."""
        addresses = addresses_of(tensors)
        if addresses != self._addresses:
            self._addresses, self._takes = addresses, []
            self._aim([self._sample_of(*each) for each in enumerate(tensors)])
            sizes = np.array([plain(each).numel() for each in tensors], float)[self._tensor_of]
            sizes /= np.bincount(self._tensor_of)[self._tensor_of]
            self.shares = sizes / max(1, sizes.sum())
        for take in self._takes:
            take()
        groups = [torch.cat(views).double() for views in self._groups]
        if len(groups) == 1:
            return groups[0]
        device = self._order.device
        none = torch.zeros(0, dtype=torch.float64, device=device)
        return torch.cat([none, *(group.to(device) for group in groups)])[self._order]

    def of(self, index: int, values: Values) -> Values:
        first, end = np.searchsorted(self._tensor_of, [index, index + 1])
        return values[first:end]

    def _sample_of(self, index: int, tensor: torch.Tensor) -> torch.Tensor:
        """It keeps its places in a tensor that gets another layout, such as channels_last."""
        values, key = plain(tensor), (index, plain(tensor).shape)
        if in_memory_order(values).is_contiguous():
            self._first_orders.setdefault(key, _order_of(values))
        as_before = values.permute(self._first_orders.get(key, _order_of(values)))
        if key not in self._first_orders or as_before.is_contiguous():
            return spread_over(as_before)
        count = values.numel()
        places = torch.arange(0, count, sample_stride(count), device=values.device)
        sample = values.new_empty(len(places))
        self._takes.append(partial(torch.take, as_before, places, out=sample))
        return sample

    def _aim(self, views: list[torch.Tensor]) -> None:
        groups: dict[object, list[int]] = {}
        for index, view in enumerate(views):
            groups.setdefault((view.device, view.dtype), []).append(index)
        self._groups = [[views[index] for index in group] for group in groups.values()]
        indexes = np.array([index for group in groups.values() for index in group], np.intp)
        tensor_of = indexes.repeat([len(views[index]) for index in indexes])
        order = tensor_of.argsort(kind="stable")
        self._order = torch.from_numpy(order).to(views[0].device if views else "cpu")
        self._tensor_of = tensor_of[order]


def addresses_of(tensors: Sequence[torch.Tensor]) -> list[int]:
    return [_address(tensor) for tensor in tensors]


def _address(tensor: torch.Tensor) -> int:
    if type(tensor) not in PLAIN_TYPES or tensor.layout is not torch.strided:
        tensor = plain(tensor)
    return tensor.untyped_storage().data_ptr() + int(tensor.storage_offset())
