"""Two stages of two ranks, whose masters are ranges. Under torchrun: stages.py FOLDER.

The last stage's head is a copy of the first one's embedding. Both have rows of padding.
"""

import sys

import headwater
import pytest
import torch
import torch.distributed as dist
from headwater import Place
from safetensors.torch import save_file
from torch import nn

WORDS, PADDED, WIDTH = 13, 16, 24
KEYS = [slice(first, first + 4) for first in (0, 12)]
VALUES = [slice(first, first + 8) for first in (4, 16)]


def stage_of(is_first, seed):
    torch.manual_seed(seed)
    table, stage = torch.randn(PADDED, WIDTH), nn.Module()
    stage.add_module("first" if is_first else "second", nn.Linear(WIDTH, WIDTH))
    if is_first:
        stage.words = nn.Embedding.from_pretrained(table, freeze=False)
    else:
        stage.head = nn.Linear(WIDTH, PADDED, bias=False)
        stage.head.weight.data = table
    return stage.bfloat16()


def main(folder):
    dist.init_process_group("gloo")
    stage, replica = divmod(dist.get_rank(), 2)
    peers = [dist.new_group([0, 1]), dist.new_group([2, 3])][stage]
    with pytest.raises(
        headwater.HeadwaterError, match=r"is a copy .* 'head.weight': 'words.weight'"
    ):
        headwater.join([stage_of(stage == 0, 0)])

    fused = Place(parts={"keys": (KEYS,), "values": (VALUES,)})
    table = Place((WORDS, WIDTH), slice(PADDED), "words.weight")
    places = {"words.weight": table, "first.weight": fused}
    if stage:
        places = {"head.weight": table, "second.weight": Place(name="second.weight")}
    for seed in range(2):  # The second launch has other weights, and must get the run's.
        model = stage_of(stage == 0, seed)
        cuts = {"first.weight": 131, "first.bias": 0, "second.bias": WIDTH}
        masters = {}
        for name, each in model.named_parameters():
            first = cuts.get(name, 101)
            halves = each.detach().float().flatten().tensor_split([first])
            masters[name] = halves[replica].clone(), first * replica
        optimizer = torch.optim.SGD([values for values, _ in masters.values()], 2**-5)
        site = headwater.join([model], optimizer, places=places, masters=masters)
        if replica == 0:
            save_file(model.state_dict(), f"{folder}/joined-{seed}-{stage}")
        whole = {}
        for values, first in masters.values():
            values.grad = (first + torch.arange(len(values))).sin()
        optimizer.step()
        for name, (values, _) in masters.items():
            dist.all_gather_object(halves := [None, None], values.detach(), peers)
            whole[name] = torch.cat(halves).view(model.get_parameter(name).shape)
        site.leave(120)
        if replica == 0:
            save_file(whole, f"{folder}/stepped-{seed}-{stage}")
    dist.destroy_process_group()


if __name__ == "__main__":
    main(sys.argv[1])
