import pytest
import torch
from loops import DEVICES


@pytest.fixture(params=DEVICES)
def device(request, monkeypatch):
    torch.manual_seed(1)
    torch.set_num_threads(1)
    if request.param != "cpu-as-device":
        return request.param
    # The CUDA path's own operations, on host memory. It can't show that streams are in order.
    monkeypatch.setattr("headwater.pytorch.steps.memory._is_on_device", lambda tensor: True)
    return "cpu"
