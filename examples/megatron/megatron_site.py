"""A Megatron-Core job as a site, with its distributed optimizer.

    pip install megatron-core==0.16.1
    export HEADWATER_HUB=... HEADWATER_CREDENTIALS=... HEADWATER_SITE=megatron
    torchrun --nproc-per-node 4 megatron_site.py --pipeline 2 --out trained/
    headwater export my-run trained/      # for AutoModelForCausalLM.from_pretrained("trained")

Each site of a run, and each launch, may split the model differently. To go on with a job that has
a checkpoint, start it as a new run's first site with --load. Give every site --steps-before-run,
with that checkpoint's step.
"""

import argparse
from pathlib import Path

import cpu_shims
import headwater.megatron
import torch.distributed as dist
from tiny_gpt import BATCH, LENGTH, WORDS, Job, Settings, batches


def main() -> None:
    parser = argparse.ArgumentParser()
    numbers = {"tensor": 1, "pipeline": 1, "steps": 200, "steps-before-run": 0}
    for name, default in numbers.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--load", type=Path, help="a checkpoint of a plain job, or of a site")
    parser.add_argument("--save", type=Path, help="for a checkpoint at the end")
    parser.add_argument("--out", type=Path, help="gets the configuration for transformers")
    options = parser.parse_args()
    cpu_shims.start_ranks()
    job = Job(Settings(options.tensor, options.pipeline, steps=options.steps))
    state = job.load(options.load).get("site") if options.load else None

    site = headwater.megatron.join(
        job.model, job.optimizer, vocabulary=WORDS, tokens_per_step=BATCH * LENGTH, state=state
    )
    schedule, rows = headwater.megatron.Schedule(job.scheduler, BATCH), batches(site.seed)
    while (step := site.catch_up(schedule, start=-options.steps_before_run)) < options.steps:
        if (loss := job.step(next(rows))) is not None:
            site.report_loss(loss)
            if dist.get_rank() == dist.get_world_size() - 1:
                print(f"step {step} loss {loss:.3f}", flush=True)
    site.leave()

    if options.save:
        job.save(options.save, site=site.state_dict())
    if options.out and dist.get_rank() == 0:
        headwater.megatron.save_config(job.model, options.out, WORDS)
    dist.destroy_process_group()


if __name__ == "__main__":
    main()
