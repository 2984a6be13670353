"""The product's whitening, codec and outer constants, through hubs.cc."""

import ctypes
import json
import weakref
from pathlib import Path
from typing import Any

import torch
from torch import Tensor

from models import Shape

LIBRARY = Path("build/bench/rule/librule_hubs.so")


def address(tensor: Tensor) -> ctypes.c_void_p:
    assert tensor.is_contiguous() and tensor.dtype == torch.float32
    return ctypes.c_void_p(tensor.data_ptr())


class Hubs:
    def __init__(
        self, weights: Tensor, shapes: list[Shape], settings: dict[str, Any], library: Path
    ) -> None:
        self.library = ctypes.CDLL(str(library))
        self.library.HubsNew.restype = ctypes.c_void_p
        self.library.HubsVersion.restype = ctypes.c_double
        sides = [[s.rows, s.columns] if s.rows > 1 else [s.columns] for s in shapes]
        text = json.dumps({**settings, "shapes": sides}).encode()
        self.handle = ctypes.c_void_p(self.library.HubsNew(text, address(weights)))
        weakref.finalize(self, self.library.HubsDelete, self.handle)
        self.regions, self.values = settings["regions"], len(weights)
        self.bits = 0.0  # A value, in the steps up to the last call of `version`.

    def close_round(self, now: int, updates: Tensor, decay: float) -> Tensor:
        """Takes each site's update, and the weight decay in it. Returns each region's model."""
        models = torch.empty(self.regions, self.values)
        self.library.HubsCloseRound(
            self.handle,
            ctypes.c_double(now),
            address(updates),
            ctypes.c_float(decay),
            address(models),
        )
        return models

    def version(self, closing: bool = False) -> Tensor:
        weights = torch.empty(self.values)
        self.bits = self.library.HubsVersion(self.handle, closing, address(weights))
        return weights
