"""Trainers get the files of a stream of the package `datasets` from the run."""

import sys

import datasets
import torch
from headwater import Data
from headwater.huggingface import HeadwaterCallback
from transformers import Trainer, TrainingArguments

FILES, ROWS = 40, 10
seen = []


class Noting(torch.nn.Linear):
    def forward(self, input_ids):
        seen.extend(input_ids.flatten().tolist())
        return {"loss": self.weight.mean()}


def rows_in(files):
    for file in files:
        yield from ({"input_ids": [row]} for row in range(ROWS * file, ROWS * (file + 1)))


stream = datasets.IterableDataset.from_generator(rows_in, gen_kwargs={"files": [*range(FILES)]})
usual = {"use_cpu": True, "report_to": [], "save_strategy": "no", "per_device_train_batch_size": 5}
for end, workers in [(40, 0), (80, 2)]:
    options = TrainingArguments(sys.argv[1], max_steps=end, dataloader_num_workers=workers, **usual)
    callbacks = [HeadwaterCallback(name=f"until-{end}")]
    Trainer(Noting(1, 256), options, None, stream.shuffle(seed=1), callbacks=callbacks).train()
assert sorted(seen) == [*range(FILES * ROWS)], seen

# A Trainer stops when Accelerate has read a file's last rows, but no step has trained them.
seen.clear()
for end in (1, 81):
    options = TrainingArguments(sys.argv[1], max_steps=end, **usual)
    callbacks = [HeadwaterCallback(name=f"again-{end}", start_step=80, data=Data("again", FILES))]
    Trainer(Noting(1, 256), options, None, stream, callbacks=callbacks).train()
assert sorted(seen[5:]) == [*range(FILES * ROWS)], seen
