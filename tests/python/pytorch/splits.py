"""One model, and the ways to split it among four ranks. Under torchrun: splits.py TASK OPTIONS.

Before it is split, each value is its own index in its tensor. So a rank knows which values it has,
without asking the code under test.
"""

import json
import sys
import time
from functools import partial
from pathlib import Path
from unittest.mock import patch

import headwater
import numpy as np
import pytest
import torch
import torch.distributed as dist
from command import output
from headwater import Place
from local_run import as_site
from torch import nn
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.distributed.tensor import DTensor, Shard, distribute_tensor
from torch.distributed.tensor.parallel import ColwiseParallel, RowwiseParallel, parallelize_module

WIDTH, HIDDEN = 48, 606


class Layer(nn.Module):
    def __init__(self):
        super().__init__()
        self.norm = nn.LayerNorm(WIDTH)
        self.up = nn.Linear(WIDTH, HIDDEN)
        self.down = nn.Linear(HIDDEN, WIDTH, bias=False)
        self.experts = nn.Parameter(torch.empty(6, 18, 22))
        self.frozen = nn.Parameter(torch.empty(5, 8), requires_grad=False)
        self.register_buffer("load", torch.empty(6))


class Model(nn.Module):
    def __init__(self):
        super().__init__()
        self.embed = nn.Embedding(37, WIDTH)
        self.layers = nn.ModuleDict({str(index): Layer() for index in range(4)})
        self.head = nn.Linear(WIDTH, 3)
        self.register_buffer("table", torch.empty(9), persistent=False)
        for tensor in (*self.parameters(), *self.buffers()):
            tensor.data = torch.arange(tensor.numel()).float().view(tensor.shape)


def mesh_of(**sizes):
    return init_device_mesh("cpu", tuple(sizes.values()), mesh_dim_names=tuple(sizes))


def split_tensors(model, mesh, experts=0):
    for layer in model.layers.values():
        plan = {"up": ColwiseParallel(), "down": RowwiseParallel()}
        parallelize_module(layer, mesh, plan, src_data_rank=None)
        piece = distribute_tensor(layer.experts, mesh, [Shard(experts)], src_data_rank=None)
        layer.experts = nn.Parameter(piece)
    return model


def stage(index):
    model = Model()
    model.layers = nn.ModuleDict({str(index): model.layers[str(index)]})
    model.embed, model.head = (
        model.embed if index == 0 else None,
        model.head if index == 3 else None,
    )
    return model


def fsdp():
    return fully_shard(Model(), mesh=mesh_of(dp=4)), {}


def hsdp():
    return fully_shard(Model(), mesh=mesh_of(copy=2, dp=2)), {}


def tp():
    return split_tensors(Model(), mesh_of(tp=4), experts=2), {}


def fsdp_and_tp_with_expert_parallel():
    mesh = mesh_of(dp=2, tp=2)
    return fully_shard(split_tensors(Model(), mesh["tp"]), mesh=mesh["dp"]), {}


def ddp_and_tp():
    return split_tensors(Model(), mesh_of(dp=2, tp=2)["tp"], experts=1), {}


def interleaved_pipeline():
    mesh = mesh_of(pp=2, dp=2)
    first = mesh.get_local_rank("pp")
    stages = [fully_shard(stage(index), mesh=mesh["dp"]) for index in (first + 2, first)]
    untied = {name: Place(name=name) for each in stages for name, _ in each.named_parameters()}
    return stages, {"places": untied}


def declared():
    """Plain tensors, in two stages that number their layers from 0. `up` is fused from two."""
    pp, tp = divmod(dist.get_rank(), 2)
    model, places = Model(), {}
    model.layers = nn.ModuleDict({str(at): model.layers[str(2 * pp + at)] for at in range(2)})
    model.embed, model.head = (None, model.head) if pp else (model.embed, None)
    halves = [slice(first + 150 * tp, first + 150 + 153 * tp) for first in (0, 303)]
    rows = np.concatenate([np.arange(HIDDEN)[half] for half in halves])
    indexes = {
        "up.weight": ((halves,), rows),
        "down.weight": (np.s_[:, 303 * tp : 303 * (tp + 1)],) * 2,
        "frozen": (np.s_[:, 4 * tp : 4 * (tp + 1)],) * 2,
    }
    for name, tensor in model.layers.state_dict(keep_vars=True).items():
        at, _, inner = name.partition(".")
        index, taken = indexes.get(inner, ((), ...))
        whole_name = f"layers.{2 * pp + int(at)}.{inner}"
        places[f"layers.{name}"] = Place(tensor.shape, index, whole_name)
        tensor.data = tensor.data[taken].clone()
    return model, {"places": places}


def masters():
    model = split_tensors(Model(), mesh_of(dp=2, tp=2)["tp"])
    copies = {
        name: local(each).clone() for name, each in model.named_parameters() if each.requires_grad
    }
    for module in model.modules():
        for name, each in list(module.named_parameters(recurse=False)):
            setattr(module, name, nn.Parameter(each.bfloat16(), each.requires_grad))
    return model, {"masters": copies}


SPLITS = [
    *(fsdp, hsdp, tp, fsdp_and_tp_with_expert_parallel, ddp_and_tp),
    *(interleaved_pipeline, declared, masters),
]


def local(tensor):
    return (tensor.to_local() if isinstance(tensor, DTensor) else tensor).detach()


def noise(name, indexes, seed):
    random = np.random.default_rng([seed, *name.encode()])
    return torch.from_numpy(random.standard_normal(HIDDEN * WIDTH, np.float32))[indexes]


class Trainer:
    def __init__(self, hub, name, model, options, is_first=False, on_device=False, **more):
        parts = model if isinstance(model, list) else [model]
        self.models = {key: each for part in parts for key, each in part.named_parameters()}
        self.trained = options.get("masters") or {
            key: each for key, each in self.models.items() if each.requires_grad
        }
        self.indexes = {key: local(each).long() for key, each in self.trained.items()}
        places = options.get("places", {})
        self.names = {key: places[key].name if key in places else key for key in self.trained}
        groups = [  # The hub must be told the right tensor's.
            {"params": [each], "weight_decay": float("up" in key)}
            for key, each in self.trained.items()
        ]
        self.optimizer = torch.optim.SGD(groups, 2**-7)
        if is_first:
            for key, each in self.trained.items():
                local(each).copy_(self.noise(key, 0))
        with patch("headwater.pytorch.steps.memory._is_on_device", lambda _: on_device):
            self.site = headwater.join(
                model, self.optimizer, **as_site(name, hub), **options, **more
            )

    def noise(self, key, seed):
        return noise(self.names[key], self.indexes[key], seed)

    def step(self, seed=None):
        """With no seed, it only merges."""
        self.site.tokens_per_step = int(seed is not None)
        for key, each in self.trained.items():
            each.grad = None if seed is None else torch.zeros_like(each)
            if seed is not None:
                local(each.grad).copy_(self.noise(key, seed))
        self.optimizer.step()

    def distance_from(self, whole):
        """The largest difference. The model must be its masters, rounded."""
        most = 0.0
        for key, each in self.trained.items():
            values, model = local(each), local(self.models[key])
            assert torch.equal(values.to(model.dtype), model), key
            expected = whole.trained[self.names[key]].detach().flatten()[self.indexes[key]]
            most = max([most, *(values - expected).abs().flatten().tolist()])
        return most


def alone():
    return [dist.new_group([rank]) for rank in range(dist.get_world_size())][dist.get_rank()]


def train(hubs, on_device=False):
    """In the first run each split makes one step in turn. In the second, whole models do."""
    own = alone()
    for seed, split in enumerate([None, *SPLITS], 1):
        for is_split, hub in zip((split, None), hubs, strict=True):
            if is_split:
                trainer = Trainer(hub, split.__name__, *split(), on_device=on_device)
            elif dist.get_rank() == 0:
                trainer = Trainer(hub, f"whole-{seed}", Model(), {}, group=own, is_first=seed == 1)
            else:
                continue
            trainer.step(seed)
            trainer.site.leave(120)
        for hub in hubs if dist.get_rank() == 0 else []:
            wait_for_the_closing_version(Path(hub["credentials"]).parents[3])
        dist.barrier()


def wait_for_the_closing_version(folder):
    """A site that joined sooner would leave one of the two runs without it."""
    output("export", folder, folder / "closed.safetensors")


def follow(hubs):
    """Every split gets what a whole model gets: at joining, and from each round."""
    own, rank = alone(), dist.get_rank()
    first = Trainer(hubs[0], "first", *interleaved_pipeline(), is_first=True)
    followers = [
        Trainer(hubs[0], f"{split.__name__}-{on_device}", *split(), on_device=on_device)
        for split in SPLITS
        for on_device in (False, True)
    ]
    whole = Trainer(hubs[0], f"whole-{rank}", Model(), {}, group=own)
    assert all(follower.distance_from(whole) == 0 for follower in [first, *followers])
    before = whole.trained["head.bias"].clone()
    for step in range(3000):
        # Ranks merge only when all have news, so one that got the last model late needs another.
        first.step(step + 1 if step < 10 or step % 25 == 0 else None)
        for follower in (whole, *followers):
            follower.step()
        time.sleep(0.01)
        if step > 10 and step % 5 == 0:
            distance = max(follower.distance_from(whole) for follower in followers)
            has_moved = not torch.equal(whole.trained["head.bias"], before)
            is_done = torch.tensor(int(has_moved and distance < 1e-5))
            dist.all_reduce(is_done, dist.ReduceOp.MIN)
            if is_done:
                return mistakes(hubs[0])
    raise AssertionError(f"the splits stayed {distance} from the whole")


def mistakes(hub):
    def refused(match, model, **options):
        with pytest.raises(headwater.HeadwaterError, match=match):
            headwater.join(model, **as_site("wrong", hub), **options)

    rank = dist.get_rank()
    refused("'weight' differs between ranks: .* places=", nn.Linear(2, 1 + rank))
    same = {"weight": Place((8, 2), np.s_[rank // 2 : rank // 2 + 1])}
    refused("pieces of 'weight' have 4 values, and the whole has 16", nn.Linear(2, 1), places=same)
    model, options = declared()
    model.layers["1"].frozen.data += rank == 3
    trainer = Trainer(hub, "other-frozen", model, options)
    with pytest.raises(headwater.RefusedError, match=r"'layers\.3\.frozen' differs"):
        trainer.step(1)


if __name__ == "__main__":
    dist.init_process_group("gloo")
    tasks = {"train": train, "train-on-device": partial(train, on_device=True), "follow": follow}
    tasks[sys.argv[1]](json.loads(sys.argv[2]))
    dist.destroy_process_group()
