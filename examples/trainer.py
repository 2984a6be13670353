"""Trains a tiny GPT-2 with the Hugging Face Trainer, as one site. It downloads nothing.

headwater up my-run
export HEADWATER_CREDENTIALS=my-run/credentials/sites/north/site-1.pem
python examples/trainer.py --hub 127.0.0.1:7401
"""

import argparse
from pydoc_data.topics import topics

import torch
from headwater.huggingface import HeadwaterCallback  # Headwater
from transformers import GPT2Config, GPT2LMHeadModel, Trainer, TrainingArguments

parser = argparse.ArgumentParser(description="Trains a tiny GPT-2 as one site.")
parser.add_argument("--hub", help="HOST:PORT. The default is $HEADWATER_HUB")
parser.add_argument("--steps", type=int, default=300, help="where the run ends")
parser.add_argument("--out", default="out/trainer", help="for checkpoints")
parser.add_argument("--resume", action="store_true", help="from the newest checkpoint")
options = parser.parse_args()

manual = torch.tensor(list(" ".join(topics.values()).encode()))  # Python's reference, as bytes.
config = GPT2Config(vocab_size=256, n_positions=64, n_embd=64, n_layer=2, n_head=4)
config.bos_token_id = config.eos_token_id = 0
arguments = TrainingArguments(
    options.out,
    max_steps=options.steps,
    learning_rate=0.003,
    logging_steps=50,
    save_steps=100,
    report_to="none",
    dataloader_pin_memory=False,
)
Trainer(
    GPT2LMHeadModel(config),
    arguments,
    train_dataset=[{"input_ids": row, "labels": row} for row in manual.unfold(0, 64, 64)],
    callbacks=[HeadwaterCallback(options.hub)],  # Headwater
).train(resume_from_checkpoint=options.resume)
