"""Splits that nothing declares, with drawn values and types. Under torchrun with two ranks."""

import random
from contextlib import ExitStack, nullcontext
from itertools import product

import headwater
import pytest
import torch
import torch.distributed as dist
from local_run import as_site
from safetensors.torch import load_file
from torch import nn
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from trials import Hub


def experts_of_one_name_are_no_copies():
    mesh = init_device_mesh("cpu", (2, 1), mesh_dim_names=("expert", "data"))
    torch.manual_seed(dist.get_rank())
    model = fully_shard(nn.Linear(16, 16), mesh=mesh["data"])
    with ExitStack() as stack:
        hub = Hub(stack)
        with pytest.raises(headwater.HeadwaterError, match="'weight' differs between ranks"):
            headwater.join(model, **as_site("experts", hub.options))


def train_stage(is_tied, seed, join):
    """Both stages begin with one matrix. A warm-up or a zero gradient may delay its first move."""
    dice = random.Random(seed)
    torch.manual_seed(seed)
    layer = nn.Linear(16, 16, bias=False)
    optimizer = dice.choice([torch.optim.SGD, torch.optim.AdamW])(layer.parameters(), 0.01)
    optimizer.param_groups[0]["weight_decay"], idle = 1e-3, dice.randrange(3) + 300 * (seed == 4)
    torch.manual_seed(seed + (0 if is_tied else dist.get_rank()))
    with join([nn.ModuleDict({f"stage{dist.get_rank()}": layer})], optimizer):
        for step in range(max(6, idle + 3)):
            layer.weight.grad = torch.randn(16, 16) * (step >= idle)
            optimizer.step()
    return layer.weight.data


def equal_matrices_train_apart_unless_they_are_tied(is_tied, seed):
    def join(*given):
        return headwater.join(*given, **as_site("stages", hub.options))

    with ExitStack() as stack:
        hub = Hub(stack)
        if is_tied:
            with pytest.raises(headwater.HeadwaterError, match=r"'stage1.weight' is a copy"):
                train_stage(is_tied, seed, join)
        else:
            train_stage(is_tied, seed, join)
            alone = train_stage(is_tied, seed, lambda *_: nullcontext())
            exported = load_file(hub.write() / "model.safetensors")
            own = exported[f"stage{dist.get_rank()}.weight"]
            torch.testing.assert_close(own, alone, rtol=0, atol=1e-4)
        dist.barrier()


def is_parted_tie_noticed(noise, has_block=False):
    """The edit stands for merges, which decay the pair and part it before its first gradient."""
    torch.manual_seed(0)
    layer, noises = nn.Linear(16, 16, bias=False), noise * torch.randn(2, 16, 16)
    block = nn.Linear(16, 16, bias=False)
    stage = nn.ModuleDict({f"stage{dist.get_rank()}": nn.Sequential(layer, *[block] * has_block)})
    optimizer = torch.optim.SGD(stage.parameters(), 0.01)
    with ExitStack() as stack:
        site = headwater.join([stage], optimizer, **as_site("parted", Hub(stack).options))
        stack.callback(dist.barrier)
        stack.callback(site.close)
        with site.editing():
            layer.weight.data *= 1 - 3 * noise + noises[dist.get_rank()]
        try:
            for _ in range(8):
                layer.weight.grad = torch.randn(16, 16)
                block.weight.grad = layer.weight.grad * (1 + dist.get_rank() / 5)
                optimizer.step()
        except headwater.HeadwaterError as error:
            return "is a copy" in str(error)
    return False


def blocks_that_begin_as_the_identity_are_no_tie(difference):
    """Both stages have one seed, and get all but the same gradients."""
    torch.manual_seed(0)
    blocks = nn.ModuleList(nn.Linear(16, 16, bias=False) for _ in range(3))
    stage = nn.ModuleDict({f"stage{dist.get_rank()}": blocks})
    optimizer = torch.optim.SGD(blocks.parameters(), 0.01)
    with ExitStack() as stack:
        hub = Hub(stack)
        with headwater.join([stage], optimizer, **as_site("identity", hub.options)):
            for step in range(8):
                for at, each in enumerate(blocks.parameters()):
                    common, own = torch.randn(2, 16, 16)
                    each.grad = common + own * dist.get_rank() * difference * (at + step) ** 2
                optimizer.step()
        dist.barrier()


if __name__ == "__main__":
    dist.init_process_group("gloo")
    experts_of_one_name_are_no_copies()
    for case in product([True, False], range(4)):
        equal_matrices_train_apart_unless_they_are_tied(*case)
    equal_matrices_train_apart_unless_they_are_tied(True, 4)
    for difference in 0, 1e-4, 0.02:
        blocks_that_begin_as_the_identity_are_no_tie(difference)
    assert is_parted_tie_noticed(1e-4)
    print("much noise:", is_parted_tie_noticed(0.1))
    print("one seed:", is_parted_tie_noticed(0, has_block=True))
    print("passed")
    dist.destroy_process_group()
