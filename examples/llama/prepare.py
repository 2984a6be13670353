"""Writes token files and an untrained Llama into the current folder, for docs/tutorial.md."""

from pathlib import Path
from pydoc_data.topics import topics

import numpy as np
from transformers import LlamaConfig, LlamaForCausalLM, set_seed

CONTEXT = 64

# The text is Python's reference manual, and each byte is a token.
tokens = np.frombuffer(" ".join(topics.values()).encode(), np.uint8).astype(np.uint16)
rows = tokens[: len(tokens) // CONTEXT * CONTEXT].reshape(-1, CONTEXT)
Path("tokens").mkdir(exist_ok=True)
np.save("tokens/held-out.npy", rows[-200:])
for number, shard in enumerate(np.split(rows[:-200][:6000], 4)):
    np.save(f"tokens/train-{number}.npy", shard)

set_seed(0)
config = LlamaConfig(
    vocab_size=256,
    max_position_embeddings=CONTEXT,
    hidden_size=64,
    intermediate_size=192,
    num_hidden_layers=2,
    num_attention_heads=4,
)
LlamaForCausalLM(config).save_pretrained("untrained")
