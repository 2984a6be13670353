"""Sites that split one model in different ways."""

import json
from pathlib import Path

import headwater
import numpy as np
import pytest
import torch
import torch.distributed as dist
from headwater import Place
from headwater.pytorch.model.places import piece_of
from local_run import PATIENCE_S, LocalRun, output_of
from loops import EXACT
from safetensors.torch import load_file
from splits import SPLITS, Model, local, mesh_of, noise, split_tensors
from stages import WORDS
from torch import nn
from torch.distributed.fsdp import fully_shard
from torch.distributed.tensor import Partial, Replicate, Shard, distribute_tensor
from torch.distributed.tensor.debug import _clear_sharding_prop_cache
from torch.distributed.tensor.placement_types import _StridedShard
from torch.testing._internal.distributed.fake_pg import FakeStore
from trials import launch

ONE_REGION = {"regions": ["north"]}
LOSSLESS = "beat = 0.1\nwan_bits = 32\nlan_bits = 32\nmodel_bits = 32"  # It still whitens.


def torchrun(task, *runs):
    hubs = json.dumps([run.options() for run in runs], default=str)
    launch(Path(__file__).with_name("splits.py"), task, hubs, ranks=4, timeout_s=2 * PATIENCE_S)


@pytest.mark.parametrize(
    ("task", "hub", "tolerance"),
    [
        pytest.param("train", LOSSLESS, 1e-6, id="exact"),
        pytest.param("train-on-device", LOSSLESS, 1e-6, id="exact-on-device"),
        # Ranks round a block that they share apart, so only the size of the error is the same.
        pytest.param("train-on-device", "beat = 0.1\nwan_bits = 8", 0.12, id="coded-on-device"),
    ],
)
def test_every_split_moves_the_run_as_the_whole_model_does(tmp_path, task, hub, tolerance):
    with (
        LocalRun(tmp_path / "split", hub, **ONE_REGION) as split,
        LocalRun(tmp_path / "whole", hub, **ONE_REGION) as whole,
    ):
        torchrun(task, split, whole)
        found, expected = load_file(split.export()), load_file(whole.export())
    for key, each in Model().named_parameters():
        if each.requires_grad:
            first = noise(key, each.long(), 0)
            error, moved = (found[key] - expected[key]).norm(), (expected[key] - first).norm()
            assert error <= tolerance * moved, key
            assert moved > 2**-8 * first.norm() * len(SPLITS) ** 0.5, key


def test_every_split_takes_the_same_models_in_a_run_that_a_pipeline_began(tmp_path):
    with LocalRun(tmp_path / "run", "beat = 0.1", **ONE_REGION) as run:
        torchrun("follow", run)


@pytest.fixture
def as_rank():
    """Meshes and shards, as that rank of 16 would make them."""

    def become(rank):
        if dist.is_initialized():
            dist.destroy_process_group()
        dist.init_process_group("fake", rank=rank, world_size=16, store=FakeStore())
        _clear_sharding_prop_cache()  # It holds on to the meshes of an earlier rank.

    yield become
    dist.destroy_process_group()


def assert_is_placed_right(tensor):
    piece = piece_of("w", tensor, None)
    indexes = [[at for first, n in each for at in range(first, first + n)] for each in piece.ranges]
    whole = np.arange(tensor.numel()).reshape(piece.shape)
    assert np.array_equal(whole[np.ix_(*indexes)], local(tensor)), tensor.placements


@pytest.mark.parametrize("rank", [0, 6, 13, 15])
def test_pieces_are_those_of_torch_on_larger_meshes(as_rank, rank):
    as_rank(rank)
    mesh = mesh_of(copy=2, dp=4, tp=2)
    model = fully_shard(split_tensors(Model(), mesh["tp"]), mesh=mesh["copy", "dp"])
    for each in model.parameters():
        assert_is_placed_right(each)
    strided = _StridedShard(0, split_factor=2)
    for shape, *placements in [
        ((13, 7), Shard(0), Shard(0), Shard(0)),
        ((3, 50), Shard(1), Shard(0), Shard(1)),
        ((32, 3), strided, Replicate(), Replicate()),
        ((32, 3), Shard(0), strided, Shard(0)),
        ((32, 3), _StridedShard(0, split_factor=8), strided, Shard(0)),
    ]:
        whole = torch.arange(np.prod(shape)).view(shape)
        assert_is_placed_right(distribute_tensor(whole, mesh, placements, src_data_rank=None))
    partial = torch.distributed.tensor.DTensor.from_local(torch.ones(2), mesh["tp"], [Partial()])
    with pytest.raises(headwater.HeadwaterError, match="shard it or replicate it"):
        piece_of("w", partial, None)


@pytest.mark.parametrize(
    ("options", "error"),
    [
        ({"places": {"wieght": Place()}}, "'wieght', which is none of"),
        ({"places": {"weight": Place((4, 8), np.s_[:, :3])}}, r"shape \[4, 2\], but its place"),
        ({"places": {"weight": Place((4, 8), (0, 1))}}, "needs a slice"),
        ({"places": {"bias": Place((8,), ([slice(4, 6), slice(2)],))}}, "must ascend"),
        ({"places": {"bias": Place(name="weight")}}, "two of this rank's tensors"),
        ({"places": {"bias": Place((8,), slice(4))}}, "have 4 values, and the whole has 8"),
        ({"masters": {"wieght": torch.ones(4, 2)}}, "none of the trained parameters"),
        ({"masters": {"weight": torch.ones(4)}}, "this rank's 8 values"),
        ({"masters": {"weight": (torch.ones(4), 5)}}, "this rank's 8 values"),
        ({"masters": {"weight": (torch.ones(4), 4)}}, "have 4 values, and the whole has 8"),
        ({"places": {"bias": Place(parts={"a": slice(3)})}}, "each of its values once"),
    ],
)
def test_a_wrong_place_or_master_is_named(run, options, error):
    with pytest.raises(headwater.HeadwaterError, match=error):
        run.join(headwater.join, nn.Linear(2, 4), **options)


def test_stages_that_repeat_a_name_are_refused(run):
    with pytest.raises(headwater.HeadwaterError, match="parts have a tensor named 'weight'"):
        run.join(headwater.join, [nn.Linear(2, 4), nn.Linear(4, 2)])


def test_ranges_of_padded_tied_and_fused_tensors_give_the_whole_model(tmp_path):
    def saved(name):
        state = load_file(tmp_path / f"{name}-0") | load_file(tmp_path / f"{name}-1")
        words, head = (state.pop(each)[:WORDS] for each in ("words.weight", "head.weight"))
        assert torch.equal(words, head)
        heads = state.pop("first.weight").view(2, 12, -1).split([4, 8], 1)
        keys, values = (each.flatten(0, 1) for each in heads)
        return state | {"words.weight": words, "keys": keys, "values": values}

    with LocalRun(tmp_path / "run", EXACT, **ONE_REGION) as run:
        launcher = ["-m", "torch.distributed.run", "--standalone", "--local-addr=127.0.0.1"]
        script = Path(__file__).with_name("stages.py")
        output_of(run.python(*launcher, "--nproc-per-node=4", script, tmp_path))
        torch.testing.assert_close(load_file(run.export()), saved("stepped-1"))
    rounded = {name: each.bfloat16() for name, each in saved("stepped-0").items()}
    torch.testing.assert_close(saved("joined-1"), rounded)


def test_fsdp1_trains_as_it_does_alone_and_follows_others():
    cases = "flat", "original", "unsharded"
    output = launch(Path(__file__).with_name("with_fsdp1.py"), *cases, ranks=2)
    assert output.count("passed ") == len(cases)


def test_an_undeclared_split_or_tie_is_refused():
    assert "passed" in launch(Path(__file__).with_name("undeclared.py"), ranks=2)
