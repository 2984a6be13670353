"""The baseline for scenarios/gpt.toml: synchronous data parallelism on the same number of tokens.

    PYTHONPATH=examples/gpt python bench/client/gpt_ddp.py --tokens 5.9e6 --rows 96 --rate 0.008

One process takes the whole batch, which is the arithmetic of DDP with no network.
"""

import argparse
import json

import torch
from gpt import CONTEXT, GPT, Text, make_optimizer

parser = argparse.ArgumentParser(description="Trains the small GPT synchronously.")
parser.add_argument("--tokens", type=float, required=True)
parser.add_argument("--rows", type=int, required=True, help="in a batch, over all workers")
parser.add_argument("--rate", type=float, required=True)
parser.add_argument("--seed", type=int, default=1)
options = parser.parse_args()
torch.set_num_threads(1)
torch.manual_seed(options.seed)

steps = round(options.tokens / (options.rows * CONTEXT))
text, model = Text(), GPT()
optimizer, scheduler = make_optimizer(model, options.rate, steps)
for step in range(steps):
    model(text.batch(options.rows, seed=options.seed * steps + step)).backward()
    torch.nn.utils.clip_grad_norm_(model.parameters(), 1.0)
    optimizer.step()
    optimizer.zero_grad()
    scheduler.step()
with torch.no_grad():
    print(json.dumps(vars(options) | {"loss": round(model(text.validation).item(), 4)}))
