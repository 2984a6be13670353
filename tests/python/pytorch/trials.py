"""Checks a stack's sites against the same job with no site, and against transformers.

Every rank under torchrun calls `try_run`. A job is a class with these methods:

    join(**options)  returns the site
    step(rows)       makes a step, and moves the schedule
    follow(site)     moves the schedule to the run's step
    freeze()         sets the rate to zero for good
    save_config(folder)
    logits(rows)     returns this rank's logits and their first word, or None
"""

import json
import os
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path
from unittest.mock import patch

import headwater
import torch
import torch.distributed as dist
from headwater.pytorch.steps.decay import Decay
from local_run import PATIENCE_S, ROOT, LocalRun, as_site, output_of
from loops import EXACT
from safetensors.torch import save_file
from transformers import AutoConfig, AutoModelForCausalLM

STEPS, WORDS = 8, 259
ROWS = torch.randint(WORDS, (STEPS + 1, 8, 33), generator=torch.Generator().manual_seed(0)) // 4
ROWS[-1, :, :8] = torch.arange(WORDS - 64, WORDS).view(8, 8)
LLAMA = {"vocab_size": WORDS, "hidden_size": 64, "intermediate_size": 96, "num_hidden_layers": 2}
LLAMA |= {"num_attention_heads": 4, "num_key_value_heads": 2, "tie_word_embeddings": True}
SPREAD = 0.1  # Of first weights. With smaller ones, the logits hardly depend on q and k.


# A site gets its decay from the hub a few steps late, and a job alone at once. So it must be small.
DECAY = 1e-4
ON_DEVICE = "-on-device"  # After the name of a case.
# Bounds on the logits' error, after training and after a merge.
IN_FP32, IN_BF16 = (1e-4, 1e-5), (0.03, 0.03)


def launch(script, *words, ranks, timeout_s=5 * PATIENCE_S):
    """Returns what the ranks print."""
    paths = [Path(script).parent, Path(__file__).parent, ROOT / "examples/megatron"]
    paths += [ROOT / "tests/python", ROOT / "lab", ROOT / "python"]
    environment = os.environ | {"PYTHONPATH": os.pathsep.join(map(str, paths))}
    launcher = ["-m", "torch.distributed.run", "--standalone", "--local-addr=127.0.0.1"]
    command = [sys.executable, *launcher, f"--nproc-per-node={ranks}", script, *words]
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
    return output_of(subprocess.Popen(command, env=environment, **pipes), timeout_s)


def llama(seed):
    torch.manual_seed(seed)
    return AutoModelForCausalLM.from_config(
        AutoConfig.for_model("llama", initializer_range=SPREAD, **LLAMA)
    )


class Hub:
    """A run that the first rank serves, and its exports as models of transformers."""

    def __init__(self, stack, first_weights=None):
        self._own = dist.new_group([0])
        shared = [None]
        if dist.get_rank() == 0:
            folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
            if first := first_weights and folder / "first.safetensors":
                save_file(first_weights, first)
            run = LocalRun(folder / "run", EXACT, regions=["north"], start_from=first)
            self._run = stack.enter_context(run)
            shared = [(folder / "export", self._run.options())]
        dist.broadcast_object_list(shared)
        self.folder, self.options = shared[0]

    def write(self, *options):
        dist.barrier()
        if dist.get_rank() == 0:
            self._run.export(to=f"{self.folder}/", options=options)
        dist.barrier()
        return self.folder

    def export(self):
        return AutoModelForCausalLM.from_pretrained(self.write(), dtype=torch.float32)

    def push(self, model, **more):
        """A plain site moves every trained value. Returns its model, on all ranks."""
        torch.manual_seed(1)
        optimizer = torch.optim.SGD(model.parameters(), SPREAD)
        if dist.get_rank() == 0:
            options = as_site("pusher", self.options) | {"group": self._own, "tokens_per_step": 1}
            site = headwater.join(model, optimizer, **options | more)
        for each in model.parameters():
            each.grad = torch.randn_like(each) if each.requires_grad else None
        optimizer.step()
        if dist.get_rank() == 0:
            site.leave(PATIENCE_S)
        dist.barrier()
        return model


def distance(job, model):
    """Of the logits, as a share of their size. The worst rank's."""
    found, error = job.logits(ROWS[-1]), torch.zeros(())
    if found is not None:
        logits, first = found
        expected = model if torch.is_tensor(model) else whole_logits(model)
        expected = expected[..., first : first + logits.shape[-1]]
        error = (logits[..., : expected.shape[-1]] - expected).norm() / expected.norm()
    dist.all_reduce(error := error.detach().nan_to_num(1e9), dist.ReduceOp.MAX)
    return float(error)


@torch.no_grad()
def whole_logits(model):
    return model(ROWS[-1, :, :-1]).logits


def try_run(first, second, tolerances):
    """A site of the job `first` begins a run. One of `second` joins it, and follows a third."""
    with ExitStack() as stack:
        hub, alone = Hub(stack), first(0)
        for rows in ROWS[:STEPS]:
            alone.step(rows)
        trained = alone.logits(ROWS[-1])

        job, decays = first(0), []
        site = job.join(tokens_per_step=1, **as_site("first", hub.options))
        with patch.object(Decay, "add", lambda *x, add=Decay.add: (decays.append(x[1]), add(*x))):
            for step, rows in enumerate(ROWS[:STEPS]):
                assert job.follow(site) == step
                job.step(rows)
                time.sleep(0.05)
        site.leave(PATIENCE_S)
        matrices = {
            at for at, x in enumerate(site._edits.parameters) if x.shape[1:] and x.found.numel()
        }
        assert matrices <= {at for step in decays for at, taken in step.items() if taken.share > 0}
        job.save_config(hub.folder)
        exported = hub.export()
        errors = [distance(job, exported)]
        job.logits = lambda _: trained
        errors.append(distance(job, exported))

        job = second(1)
        assert distance(job, exported) > 0.5
        site = job.join(tokens_per_step=0, **as_site("second", hub.options))
        assert job.follow(site) == site.progress.tokens == STEPS
        errors.append(distance(job, exported))
        assert max(errors) < tolerances[0] and errors[-1] < tolerances[1], errors
        job.freeze()
        # The two stacks' jobs have different context lengths.
        pushed = hub.push(exported, settings={"model.max_position_embeddings": None})
        deadline = time.monotonic() + PATIENCE_S
        assert distance(job, pushed) > 0.5
        while (error := distance(job, pushed)) > tolerances[1]:
            assert time.monotonic() < deadline, error
            job.step(ROWS[0])
        site.close()
        dist.barrier()
        return [*errors, error]


def try_runs(cases):
    """Those that the command line names. Each is the arguments of `try_run`."""
    for name in sys.argv[1:]:
        # The CUDA path's own operations, on host memory.
        with patch(
            "headwater.pytorch.steps.memory._is_on_device", return_value=name.endswith(ON_DEVICE)
        ):
            errors = try_run(*cases[name.removesuffix(ON_DEVICE)])
        if dist.get_rank() == 0:
            print("passed", name, json.dumps(errors), flush=True)
    dist.destroy_process_group()
