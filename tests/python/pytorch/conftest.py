from unittest.mock import MagicMock

import pytest
import torch
from loops import DEVICES


@pytest.fixture(params=DEVICES)
def device(request, monkeypatch):
    torch.manual_seed(1)
    torch.set_num_threads(1)
    if request.param != "mock-streams":
        return request.param
    # The CUDA path's copies and thread, on host memory. It can't show that streams are in order.
    monkeypatch.setattr("headwater.pytorch.memory._is_on_device", lambda tensor: True)
    for name in ("Stream", "stream", "current_stream"):
        monkeypatch.setattr(torch.cuda, name, MagicMock())
    return "cpu"
