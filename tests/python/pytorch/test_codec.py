"""The codec in torch's operations, bit for bit against the one in C++."""

import numpy as np
import pytest
import torch
from headwater import _native
from headwater.pytorch.devices import device, passes
from headwater.pytorch.devices.codec import Blocks, decode, encode
from loops import BEST_DEVICE

LARGEST = torch.finfo(torch.float32).max


def blocks_of_every_kind():
    random = torch.Generator().manual_seed(7)
    normal = torch.randn(2000, 128, generator=random)
    sizes = 2.0 ** torch.randint(-149, 125, (2000, 1), generator=random).double()
    halves = torch.randint(-14, 15, (200, 128), generator=random) / 2  # Each is a tie, or a level.
    halves[:, 0] = torch.tensor([7, -7, 15, 127]).repeat(50)
    edges = torch.zeros(12, 128)
    edges[:, 5] = torch.tensor(
        [
            0,
            -0.0,
            LARGEST,
            -LARGEST,
            1e-45,
            *(top * 2.0**-120 for top in (6.9, 7, 15, 127)),
            1,
            1,
            1,
        ]
    )
    edges[-3:, 77] = torch.tensor([torch.nan, torch.inf, -torch.inf])
    kinds = normal, (normal * sizes).float(), normal**5, normal * (normal > 2), halves, edges
    return torch.cat(kinds)


def bits_of(values):
    return values.nan_to_num(1.0).cpu().view(torch.int32)


def coded_in_cpp(values, bits):
    """The blocks, and what they decode to when added to zeros."""
    decoded = values.clone()
    wire = torch.frombuffer(bytearray(_native.code_blocks(bits, decoded)), dtype=torch.uint8)
    wire = wire.view(len(values), -1)
    steps, planes = wire[:, :2].contiguous(), wire[:, 2:].contiguous()
    return Blocks(steps.view(torch.int16), planes.view(torch.int32)), decoded


@pytest.mark.parametrize("bits", [4, 5, 8])
def test_codes_are_those_of_the_library(bits):
    values = blocks_of_every_kind()
    found = Blocks.empty(len(values), bits, BEST_DEVICE)
    encode(values.to(BEST_DEVICE), found)
    expected, _ = coded_in_cpp(values, bits)
    assert torch.equal(found.steps.cpu(), expected.steps)
    assert torch.equal(found.planes.cpu(), expected.planes)


@pytest.mark.parametrize("bits", [2, 4, 5, 8])
def test_decoded_values_are_those_of_the_library(bits):
    blocks, expected = coded_in_cpp(blocks_of_every_kind(), bits)
    found = 0 + decode(Blocks(*(each.to(BEST_DEVICE) for each in blocks)))
    assert torch.equal(found.isnan().cpu(), expected.isnan())
    assert torch.equal(bits_of(found), bits_of(expected))


def test_a_compiled_pass_that_changes_a_bit_is_not_used(monkeypatch):
    def sloppy(state, settled, difference):
        passes.merge(state, settled, difference)
        state.model[3, 3] += 2**-20

    zeros = torch.zeros(8, 1)
    state = passes.State(*torch.zeros(2, 8, 128), None, None, zeros)
    arguments = state, [], Blocks.random(8, 4, torch.device("cpu"))
    for compiled in (passes.merge, sloppy, None):
        monkeypatch.setattr(torch, "compile", lambda *_, made=compiled, **__: made)
        assert passes.Fused(passes.merge, [arguments]).takes(arguments) == (
            compiled is passes.merge
        )
    assert not state.model.any()


def test_each_chunk_is_sealed_by_one_compiled_graph_with_aligned_arguments(monkeypatch):
    """The real compiler traces the seal. Its kernels would take a minute to build on a CPU."""
    graphs, calls, compile_for_real = [], [], torch.compile

    def backend(graph, _):
        def run(*tensors):
            calls.append([each.data_ptr() % 16 for each in tensors])
            return graph(*tensors)

        graphs.append(graph)
        return run

    def traced(plain, options, **named):
        return compile_for_real(plain, backend=backend, **named)

    monkeypatch.setattr(torch, "compile", traced)
    monkeypatch.setattr(device, "FUSED_CHUNK_BLOCKS", 501)
    monkeypatch.setattr(device, "FEWEST_FUSED_BLOCKS", 1)
    monkeypatch.setattr(device, "MOST_FUSED_UPDATES", 0)
    weights, nothing = device.DeviceWeights([None], BEST_DEVICE), np.zeros(0, np.float32)
    weights.open([[]], [], np.zeros(1002 * 128, np.float32))
    weights.prepare(5, 8)
    assert len(graphs) == len(weights._fused)
    calls.clear()
    weights.seal(weights.allocate(5)[0], nothing)
    assert len(calls) == 2
    assert not any(map(any, calls))


@pytest.mark.skipif(BEST_DEVICE.type == "cpu", reason="needs a CUDA device")
def test_a_fused_seal_has_the_codes_of_the_library():
    values = blocks_of_every_kind()
    kept = values.to(BEST_DEVICE)
    found = Blocks.empty(len(values), 5, BEST_DEVICE)
    zeros = torch.zeros_like(kept[:, :1])
    arguments = (
        passes.State(torch.zeros_like(kept), kept, None, None, zeros),
        [],
        found,
    )
    fused = passes.Fused(passes.seal, [arguments])
    assert fused.takes(arguments)
    fused(*arguments)
    expected, _ = coded_in_cpp(values, 5)
    assert torch.equal(found.steps.cpu(), expected.steps)
    assert torch.equal(found.planes.cpu(), expected.planes)
