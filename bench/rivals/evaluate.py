"""evaluate.py FILE...: prints the validation loss of each snapshot."""

import json
import sys

import numpy as np
import torch
from model import Transformer, validation_loss

model = Transformer(0)
for file in sys.argv[1:]:
    print(json.dumps({"loss": validation_loss(model, torch.from_numpy(np.fromfile(file, "<f4")))}))
