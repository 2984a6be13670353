"""A few values of each tensor: enough to tell what happened to it, and cheap at every step."""

import math
from collections.abc import Sequence

import numpy as np
import numpy.typing as npt
import torch
from torch.distributed.tensor import DTensor

VALUES_PER_TENSOR = 64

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


def in_memory_order(tensor: torch.Tensor) -> torch.Tensor:
    """It is contiguous unless the tensor has gaps."""
    return tensor.permute(sorted(range(tensor.ndim), key=tensor.stride, reverse=True))


def spread_over(tensor: torch.Tensor) -> torch.Tensor:
    """A view of values from all over `tensor`."""
    tensor = in_memory_order(plain(tensor))
    while not tensor.is_contiguous():
        tensor = tensor[0]
    return tensor.view(-1)[:: _stride(tensor.numel())]


def _stride(count: int) -> int:
    """It has nothing in common with the usual widths, or with the period of a regular mask."""
    stride = max(1, int(count / (VALUES_PER_TENSOR + math.pi / 4)))
    while math.gcd(stride, 2 * 3 * 5) > 1:
        stride -= 1
    return stride


def as_values(view: torch.Tensor) -> Values:
    return view.double().cpu().numpy()


def differ(left: Values, right: Values) -> Flags:
    """Unlike !=, it finds a NaN the same as itself."""
    return np.not_equal(left.view(np.int64), right.view(np.int64))


class Sampler:
    """Reads the same places of some tensors again and again, with one operation for each type."""

    def __init__(self) -> None:
        self._addresses: list[int] | None = None
        self._groups: list[list[torch.Tensor]] = []
        self._order = self._tensor_of = np.zeros(0, np.intp)

    def take(self, tensors: Sequence[torch.Tensor]) -> Values:
        addresses = [_address(tensor) for tensor in tensors]
        if addresses != self._addresses:
            self._addresses = addresses
            self._aim([spread_over(tensor) for tensor in tensors])
        groups = [as_values(torch.cat(views)) for views in self._groups]
        return np.concatenate([np.zeros(0), *groups])[self._order]

    def sums(self, values: npt.ArrayLike) -> Values:
        """For each tensor, the sum over its places."""
        weights = np.asarray(values, np.float64)
        return np.bincount(self._tensor_of, weights, len(self._addresses or ())).astype(np.float64)

    def distances(self, left: Values, right: Values) -> Values:
        with np.errstate(all="ignore"):
            return np.sqrt(self.sums(np.where(differ(left, right), left - right, 0) ** 2))

    def of(self, index: int, values: Values) -> Values:
        first, end = np.searchsorted(self._tensor_of, [index, index + 1])
        return values[first:end]

    def _aim(self, views: list[torch.Tensor]) -> None:
        groups: dict[object, list[int]] = {}
        for index, view in enumerate(views):
            groups.setdefault((view.device, view.dtype), []).append(index)
        self._groups = [[views[index] for index in group] for group in groups.values()]
        indexes = np.array([index for group in groups.values() for index in group], np.intp)
        tensor_of = indexes.repeat([len(views[index]) for index in indexes])
        self._order = tensor_of.argsort(kind="stable")
        self._tensor_of = tensor_of[self._order]


def _address(tensor: torch.Tensor) -> int:
    is_plain = type(tensor) in (torch.Tensor, torch.nn.Parameter) and tensor.layout == torch.strided
    return (tensor if is_plain else plain(tensor)).data_ptr()
