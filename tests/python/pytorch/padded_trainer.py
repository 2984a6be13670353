"""A Trainer on two ranks, of which the second has far more padding."""

import sys

import torch
from headwater.huggingface import HeadwaterCallback
from transformers import Trainer, TrainingArguments

LENGTH = 16


class Masked(torch.nn.Linear):
    def forward(self, input_ids, attention_mask):
        return {"loss": super().forward(input_ids.float()).mean()}


def pad(rows):
    ids = torch.stack([row["input_ids"] for row in rows])
    length = 1 if torch.distributed.get_rank() else LENGTH
    return {"input_ids": ids, "attention_mask": (torch.arange(LENGTH) < length).expand_as(ids)}


arguments = TrainingArguments(
    sys.argv[1], max_steps=5, use_cpu=True, report_to=[], save_strategy="no", ddp_backend="gloo"
)
data = torch.utils.data.StackDataset(input_ids=torch.zeros(800, LENGTH, dtype=torch.int64))
callback = HeadwaterCallback()
Trainer(Masked(LENGTH, 1), arguments, pad, data, callbacks=[callback]).train()
assert callback.site.tokens_per_step == 8 * (LENGTH + 1), callback.site.tokens_per_step
