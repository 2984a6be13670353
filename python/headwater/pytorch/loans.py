"""Lends a parameter's memory to the library, which then needs no copy of it after each step.

Between steps the memory is copy-on-write: a loop that writes to the parameter there, as a load
does, moves it to new memory first. So the library goes on reading what the last step left.
The parameter never moves back, since the loop may hold a pointer to its new memory.
"""

from collections.abc import Callable
from contextlib import suppress

import torch

from headwater.errors import HeadwaterError

# Of a tensor's storage. data_ptr() would count as a write.
address_of: Callable[[torch.Tensor], int] = torch._C._data_address  # type: ignore[attr-defined]


class Loan:
    """`values` stays where it is, and shows the parameter's own memory until that is written to."""

    def __init__(self, tensor: torch.Tensor) -> None:
        self.values = torch.from_dlpack(tensor.detach()).view(-1)  # type: ignore[attr-defined]
        self._lender, self._address = tensor, address_of(tensor)
        self._storage = tensor.untyped_storage()
        self._claim: torch.Tensor | None = tensor._lazy_clone()  # It keeps the memory alive.

    @classmethod
    def of(cls, tensor: torch.Tensor) -> "Loan | None":
        with suppress(RuntimeError):  # Torch didn't allocate the memory.
            return cls(tensor) if _can_move(tensor) else None
        return None

    def is_of(self, tensor: torch.Tensor) -> bool:
        return address_of(tensor) == self._address

    def guards(self, tensor: torch.Tensor) -> bool:
        """A view that NumPy took inside a step writes past the copy-on-write."""
        return self._claim is not None and self.is_of(tensor) and self._storage.resizable()

    def release(self, tensor: torch.Tensor) -> None:
        """Lets an optimizer write in place. Nothing may read `values` until `hold`."""
        if self.is_of(tensor):
            self._claim = None
            tensor.data_ptr()

    def hold(self) -> None:
        if self._claim is None:
            if not self.is_of(self._lender):
                raise HeadwaterError("a parameter's storage was moved inside optimizer.step()")
            self._claim = self._lender._lazy_clone()

    def part(self) -> None:
        """The parameter has other memory now. The loop may still use the tensor that it had."""
        self.hold()
        self._lender.data_ptr()


def _can_move(tensor: torch.Tensor) -> bool:
    """A storage that NumPy has a view of isn't resizable."""
    storage = tensor.untyped_storage()
    is_whole = tensor.is_contiguous() and 0 < tensor.nbytes == storage.nbytes()
    return tensor.is_cpu and type(tensor) is torch.Tensor and is_whole and storage.resizable()
