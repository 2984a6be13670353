"""Splits that nothing declares. Under torchrun with two ranks."""

from contextlib import ExitStack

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


def make_stage(seed=0):
    """Both stages have one seed."""
    torch.manual_seed(seed)
    blocks = nn.Sequential(*(nn.Linear(16, 16, bias=False) for _ in range(2)))
    return nn.ModuleDict({f"stage{dist.get_rank()}": blocks})


def equal_matrices_are_refused_until_places_tie_or_part_them():
    rank, stage = dist.get_rank(), make_stage()
    tied, apart = stage.parameters()
    first, optimizer = apart.data.clone(), torch.optim.SGD([tied, apart], 0.01)
    names = {"stage1.0.weight": "stage0.0.weight", "stage1.1.weight": "stage1.1.weight"}
    with ExitStack() as stack:
        hub = Hub(stack)
        places = {}
        for name, in_run in names.items():
            with pytest.raises(headwater.HeadwaterError, match=f"'{name}' is a copy"):
                headwater.join([stage], optimizer, places=places, **as_site("stages", hub.options))
            places |= {name: headwater.Place(name=in_run)} if rank else {}
        with headwater.join([stage], optimizer, places=places, **as_site("stages", hub.options)):
            for _ in range(4):
                tied.grad, apart.grad = torch.ones(16, 16), torch.full((16, 16), rank + 1.0)
                optimizer.step()
        exported = load_file(hub.write() / "model.safetensors")
        assert {*exported} == {"stage0.0.weight", "stage0.1.weight", "stage1.1.weight"}
        own = exported[f"stage{rank}.1.weight"]
        torch.testing.assert_close(own, first - 0.04 * (rank + 1), rtol=0, atol=1e-4)
        dist.barrier()


def equal_matrices_in_the_runs_weights_are_refused_too():
    def join(stage, **options):
        return headwater.join([stage], **as_site("stages", hub.options), **options)

    with ExitStack() as stack:
        hub, stage = Hub(stack), make_stage()
        apart = {name: headwater.Place(name=name) for name, _ in stage.named_parameters()}
        join(stage, places=apart).leave()
        with pytest.raises(headwater.HeadwaterError, match=r"'stage1.0.weight' is a copy"):
            join(make_stage(seed=1 + dist.get_rank()))
        dist.barrier()


if __name__ == "__main__":
    dist.init_process_group("gloo")
    experts_of_one_name_are_no_copies()
    equal_matrices_are_refused_until_places_tie_or_part_them()
    equal_matrices_in_the_runs_weights_are_refused_too()
    print("passed")
    dist.destroy_process_group()
