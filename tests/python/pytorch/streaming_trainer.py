"""Trainers get the files of a stream of the package `datasets` from the run."""

import resource
import sys

import datasets
import torch
from headwater import Data
from headwater.huggingface import HeadwaterCallback
from local_run import as_site
from transformers import Trainer, TrainingArguments

FILES, ROWS = 40, 10
seen = []


class Noting(torch.nn.Linear):
    def forward(self, input_ids, **_):
        seen.extend(input_ids.flatten().tolist())
        return {"loss": self.weight.mean()}


def rows_in(files):
    for file in files:
        yield from ({"input_ids": [row]} for row in range(ROWS * file, ROWS * (file + 1)))


stream = datasets.IterableDataset.from_generator(rows_in, gen_kwargs={"files": [*range(FILES)]})
usual = {"use_cpu": True, "report_to": [], "save_strategy": "no", "per_device_train_batch_size": 5}
for end, workers in [(40, 0), (80, 2)]:
    options = TrainingArguments(sys.argv[1], max_steps=end, dataloader_num_workers=workers, **usual)
    callbacks = [HeadwaterCallback(**as_site(f"until-{end}"))]
    Trainer(Noting(1, 256), options, None, stream.shuffle(seed=1), callbacks=callbacks).train()
assert sorted(seen) == [*range(FILES * ROWS)], seen

# A Trainer stops when Accelerate has read a file's last rows, but no step has trained them.
seen.clear()
for end in (1, 81):
    options = TrainingArguments(sys.argv[1], max_steps=end, **usual)
    callbacks = [
        HeadwaterCallback(start_step=80, data=Data("again", FILES), **as_site(f"again-{end}"))
    ]
    Trainer(Noting(1, 256), options, None, stream, callbacks=callbacks).train()
assert sorted(seen[5:]) == [*range(FILES * ROWS)], seen


class WithPlainLoader(Trainer):
    def get_train_dataloader(self):
        return torch.utils.data.DataLoader(self.train_dataset, 5, num_workers=1)


class WithBatchedStream(Trainer):
    def get_train_dataloader(self):
        rows = self.train_dataset.batch(5).with_format("torch")
        return self.accelerator.prepare(torch.utils.data.DataLoader(rows, None))


# Each row has 21 tensors, so one chunk has more than the process may open files.
seen.clear()
resource.setrlimit(resource.RLIMIT_NOFILE, (200, resource.getrlimit(resource.RLIMIT_NOFILE)[1]))
wide = stream.map(lambda row: {str(at): torch.zeros(1) for at in range(20)}).with_format("torch")
options = TrainingArguments(sys.argv[1], max_steps=40, **usual)
for start in 161, 201:
    callbacks = [HeadwaterCallback(start_step=start, **as_site(f"plain-{start}"))]
    WithPlainLoader(Noting(1, 256), options, None, wide, callbacks=callbacks).train()
assert sorted(seen) == [*range(FILES * ROWS)], seen

seen.clear()
for start in 241, 281:
    callbacks = [HeadwaterCallback(start_step=start, **as_site(f"batched-{start}"))]
    WithBatchedStream(Noting(1, 256), options, None, stream, callbacks=callbacks).train()
assert sorted(seen) == [*range(FILES * ROWS)], seen
