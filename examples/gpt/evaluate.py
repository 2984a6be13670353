"""Prints the small GPT's validation loss for exported files, or for the lab's snapshots."""

import argparse
import json
from pathlib import Path

import numpy as np
import torch
from gpt import DICTIONARY, GPT, Text
from safetensors.torch import load_model

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("files", type=Path, nargs="+")
parser.add_argument("--text", type=Path, default=DICTIONARY)
options = parser.parse_args()
torch.set_num_threads(2)

text, model = Text(options.text), GPT()
for file in options.files:
    if file.suffix == ".f32":
        values = torch.from_numpy(np.fromfile(file, np.float32))
        torch.nn.utils.vector_to_parameters(values, model.parameters())
    else:
        load_model(model, file)
    with torch.no_grad():
        print(json.dumps({"file": str(file), "loss": model(text.validation).item()}))
