"""Draws each tensor's role, and DeepSpeed's engines. Under torchrun with two ranks.

The site, the export and a second site must all have the values of the same job alone.
"""

import random
import time
from contextlib import ExitStack

import headwater
import pytest
import torch
import torch.distributed as dist
from local_run import PATIENCE_S, as_site
from safetensors.torch import load_file
from torch import nn
from trials import Hub
from with_deepspeed import LayerSpec, PipelineModule, TiedLayerSpec, deepspeed, start_ranks

WIDTH, STEPS = 15, 4  # The ranks' shares are uneven.
INPUTS = torch.randn(STEPS + 1, 4, WIDTH, generator=torch.Generator().manual_seed(0))


def network(seed, roles):
    """Two halves. Only the values that the run shares depend on the seed."""
    halves = ((nn.Linear(WIDTH, WIDTH), nn.Tanh(), nn.Linear(WIDTH, WIDTH)) for _ in range(2))
    model = nn.Sequential(*(nn.Sequential(*half) for half in halves))
    for at, (name, each) in enumerate(model.named_parameters()):
        role = roles.get(name, "trained")
        torch.manual_seed(at + 100 * seed * (role in ("trained", "buffers")))
        each.requires_grad_(role in ("trained", "local")).data.normal_(0, 0.3)
    return model


class Job:
    def __init__(self, seed, roles, stages):
        self.model, self.roles, self.engines = network(seed, roles), roles, []
        for part, stage in zip(self.model if stages[1:] else [self.model], stages, strict=True):
            trained = [{"params": [each]} for each in part.parameters() if each.requires_grad]
            zero = {"stage": stage, "stage3_param_persistence_threshold": 100}
            zero |= {"reduce_bucket_size": 1000, "allgather_bucket_size": 1000}
            config = {"train_batch_size": 8, "zero_optimization": zero}
            adam = torch.optim.AdamW(trained, 0.01, weight_decay=0)
            self.engines.append(deepspeed.initialize(model=part, optimizer=adam, config=config)[0])

    def join(self, **options):
        return headwater.join(
            self.model, [each.optimizer for each in self.engines], **named(self.roles), **options
        )

    def outputs(self, inputs=INPUTS[-1]):
        for engine in self.engines:
            inputs = engine(inputs)
        return inputs

    def train(self, batches=INPUTS[:STEPS]):
        for inputs in batches:
            self.outputs(inputs).square().mean().backward()
            for engine in self.engines:
                engine.step()
        return self

    @torch.no_grad()
    def is_like(self, outputs):
        dist.all_reduce(error := (self.outputs() - outputs).abs().max(), dist.ReduceOp.MAX)
        return error < 1e-4


def named(roles):
    return {key: [name for name in roles if roles[name] == key] for key in ("local", "buffers")}


def try_drawn(stages, dice):
    others = [f"{half}.{name}" for half in "01" for name in ("0.bias", "2.weight", "2.bias")]
    roles = dict(zip(dice.sample(others, 4), ["frozen", "frozen", "local", "buffers"], strict=True))
    with ExitStack() as stack:
        hub = Hub(stack, network(0, roles).state_dict())
        alone, first = Job(0, roles, stages).train(), Job(1, roles, stages)
        with first.join(**as_site("first", hub.options)):
            first.train()
        with torch.no_grad():
            expected = alone.outputs()
        assert first.is_like(expected)

        exported = network(2, {})
        notes = exported.load_state_dict(load_file(hub.write() / "model.safetensors"), strict=False)
        local = named(roles)["local"]
        assert notes.missing_keys == local
        own, kept = alone.model.get_parameter(local[0]), exported.get_parameter(local[0])
        kept.data.copy_(deepspeed.utils.safe_get_full_fp32_param(own))
        assert first.is_like(exported(INPUTS[-1]))

        kept.data.copy_(network(0, roles).get_parameter(local[0]))
        second = Job(3, roles, dice.choice([[2], [3], [3, 1], [2, 3]]))
        site = second.join(tokens_per_step=0, **as_site("second", hub.options))
        assert second.is_like(exported(INPUTS[-1]))
        for group in (x for engine in second.engines for x in engine.optimizer.param_groups):
            group["lr"] = 0
        for name in roles:
            exported.get_parameter(name).requires_grad_(False)
        hub.push(exported, tokens_per_step=None, **named(roles))
        before, deadline = second.outputs().detach(), time.monotonic() + PATIENCE_S
        while second.is_like(before):
            assert time.monotonic() < deadline
            second.train(INPUTS[:1])
        assert second.is_like(exported(INPUTS[-1]))  # All of the merge, in one step.
        site.close()
        dist.barrier()


def an_engine_that_was_not_given_is_named():
    for stage in (2, 3):
        job = Job(0, {}, [stage, stage])
        with pytest.raises(headwater.HeadwaterError, match="another of DeepSpeed's optimizers"):
            headwater.join(job.model, job.engines[0].optimizer)


def the_last_stages_own_part_of_a_tied_layer_is_exported():
    layers = [TiedLayerSpec("ends", nn.Linear, WIDTH, WIDTH), LayerSpec(nn.Linear, WIDTH, WIDTH)]
    model = PipelineModule(layers + layers[::-1], 2, loss_fn=nn.functional.mse_loss)
    config = {"train_batch_size": 4, "zero_optimization": {"stage": 1}}
    adam = torch.optim.AdamW(model.parameters(), 0.01, weight_decay=0)
    engine, *_ = deepspeed.initialize(model=model, optimizer=adam, config=config)
    with ExitStack() as stack:
        hub = Hub(stack)
        with headwater.join(engine, **as_site("stages", hub.options)):
            for inputs in INPUTS:
                engine.train_batch(iter([(inputs, -inputs)]))
        exported = load_file(hub.write() / "model.safetensors")
        name = "tied_modules.ends.bias" + ".copy1" * dist.get_rank()
        torch.testing.assert_close(exported[name], model.tied_modules["ends"].bias.data)
        dist.barrier()


if __name__ == "__main__":
    start_ranks()
    for seed, stages in enumerate([[3], [2], [2, 2], [3, 3], [1, 3], [3]]):
        try_drawn(stages, random.Random(seed))
    an_engine_that_was_not_given_is_named()
    the_last_stages_own_part_of_a_tied_layer_is_exported()
    print("passed")
    dist.destroy_process_group()
