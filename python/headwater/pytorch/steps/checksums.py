"""Shows a write to the parameters while the site's copy is behind them, with no second copy."""

from itertools import accumulate

import torch

from headwater.pytorch.model.tensors import ModelTensor, Role
from headwater.pytorch.steps.memory import Found, Memory, Tensors

# The values' bits are summed by rows and by columns, so moved values show too. The width is odd,
# since an even number of changed signs cancel in a sum.
WIDTH = 1021
BITS = {1: torch.int8, 2: torch.int16, 4: torch.int32, 8: torch.int64}


class Checksums:
    """Of this rank's share. On a device, nothing waits."""

    def __init__(self, memory: Memory, but: Tensors) -> None:
        self._memory = memory
        held = (each for each in memory.holdings if each.tensor.role is Role.PARAMETER)
        self._holdings = [each for each in held if each.tensor not in but and each.mine.count]
        self.tensors: list[ModelTensor] = [each.tensor for each in self._holdings]
        counts = (sum(divmod(each.mine.count, WIDTH)) + WIDTH for each in self._holdings)
        self._ends = torch.tensor([*accumulate(counts)], device=memory.device or "cpu")
        self._taken: torch.Tensor | None = None

    def take(self) -> None:
        self._taken = self._sums() if self._holdings else None

    def renew(self) -> None:
        if self._taken is not None:
            self.take()

    def forget(self) -> None:
        self._taken = None

    def compare(self) -> torch.Tensor | None:
        """As `Memory.compare`, with an index into `tensors`. None unless they were taken."""
        if self._taken is None:
            return None
        differs, at = (self._sums() != self._taken).max(0)
        return torch.stack([differs * Found.WRITE, (self._ends <= at).sum()])

    def _sums(self) -> torch.Tensor:
        parts = []
        with self._memory.in_order():
            for holding in self._holdings:
                values = holding.read()
                bits = values.view(BITS[values.itemsize])
                whole = len(bits) - len(bits) % WIDTH
                rows = bits[:whole].view(-1, WIDTH)
                parts += [
                    rows.sum(0, dtype=bits.dtype),
                    rows.sum(1, dtype=bits.dtype),
                    bits[whole:],
                ]
            return torch.cat([each.to(self._ends.device) for each in parts])
