"""On two ranks, a Trainer has a loader that Accelerate hasn't prepared."""

import sys

import pytest
import torch
from headwater import HeadwaterError
from headwater.huggingface import HeadwaterCallback
from torch.utils.data import DataLoader, DistributedSampler
from transformers import Trainer, TrainingArguments

ROWS, seen = [{"row": row} for row in range(96)], []


class Noting(torch.nn.Linear):
    def forward(self, row):
        seen.extend(row.tolist())
        return {"loss": self.weight.mean() + self.bias.mean()}


def train(is_split):
    usual = {"use_cpu": True, "report_to": [], "save_strategy": "no", "ddp_backend": "gloo"}
    options = TrainingArguments(sys.argv[1], num_train_epochs=1, **usual)
    trainer = Trainer(Noting(1, 256), options, None, ROWS, callbacks=[HeadwaterCallback()])
    loader = DataLoader(ROWS, 4, sampler=DistributedSampler(ROWS) if is_split else None)
    trainer.get_train_dataloader = lambda: loader
    trainer.train()


with pytest.raises(HeadwaterError, match=r"accelerator\.prepare\(loader\).*data=False"):
    train(is_split=False)
train(is_split=True)
torch.distributed.all_gather_object(both := [None, None], seen)
assert sorted(both[0] + both[1]) == [*range(96)]
torch.distributed.destroy_process_group()
