"""A Trainer that asks for one pass over rows or files, and writes down what each rank trains."""

import json
import sys
import time
from pathlib import Path

import torch
from headwater import Data
from headwater.huggingface import HeadwaterCallback
from transformers import Trainer, TrainerCallback, TrainingArguments

FILES, ROWS = 13, 7


class Noting(torch.nn.Linear):
    def forward(self, input_ids):
        with (out / f"rank-{arguments.process_index}").open("a") as file:
            print(*input_ids.flatten().tolist(), file=file)
        return {"loss": self.weight.mean()}


class Gate(TrainerCallback):
    def on_train_begin(self, *_, **__):
        (out / "joined").touch()
        while len([*out.parent.glob("*/joined")]) < 2:
            time.sleep(0.01)


def rows_in(files):
    for file in files:
        yield from ({"input_ids": [row]} for row in range(ROWS * file, ROWS * (file + 1)))


out, kind, options = Path(sys.argv[1]), sys.argv[2], json.loads(sys.argv[3])
out.mkdir(exist_ok=True)
if kind == "files":
    import datasets

    rows = datasets.IterableDataset.from_generator(rows_in, gen_kwargs={"files": [*range(FILES)]})
else:
    rows = [*rows_in(range(FILES))]
usual = {"use_cpu": True, "report_to": [], "save_strategy": "no", "max_steps": 10_000}
arguments = TrainingArguments(out, **usual | options)
callback = HeadwaterCallback(data=Data(kind, FILES if kind == "files" else len(rows), passes=1))
Trainer(Noting(1, 256, bias=False), arguments, None, rows, callbacks=[callback, Gate()]).train()
