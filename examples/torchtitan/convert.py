"""Converts between a run's files and a folder of transformers, with torchtitan's own adapter.

    python convert.py --to-run published/ first.safetensors      # for `headwater init --from`
    python convert.py --to-transformers export.safetensors trained/

The two order the rows of q and k differently, so their files can't stand in for each other.
"""

import argparse
import json
from pathlib import Path
from typing import Any

import shims  # noqa: F401  It must come before torchtitan.
from safetensors.torch import load_file, save_file
from tiny_llama import tiny_llama
from torchtitan.models.llama3.state_dict_adapter import Llama3StateDictAdapter


def config_of(model: Any) -> dict[str, object]:
    """For transformers, from the configuration of torchtitan's Llama."""
    attention = model.layers[0].attention
    rope, scaling = attention.rope, None
    if rope.scaling == "llama":
        kept = ("low_freq_factor", "high_freq_factor", "original_max_position_embeddings")
        scaling = {"rope_type": "llama3", "factor": rope.scaling_factor}
        scaling |= {key: getattr(rope, key) for key in kept}
    elif rope.scaling != "none":
        raise ValueError(f"this script doesn't know RoPE's scaling {rope.scaling!r}")
    return {
        "model_type": "llama",
        "architectures": ["LlamaForCausalLM"],
        "vocab_size": model.vocab_size,
        "hidden_size": model.dim,
        "intermediate_size": model.layers[0].feed_forward.w1.out_features,
        "num_hidden_layers": len(model.layers),
        "num_attention_heads": attention.n_heads,
        "num_key_value_heads": attention.n_kv_heads,
        "head_dim": attention.head_dim,
        "rms_norm_eps": model.norm.eps,
        "max_position_embeddings": rope.max_seq_len,
        "rope_theta": rope.theta,
        "rope_scaling": scaling,
        "tie_word_embeddings": model.enable_weight_tying,
    }


def main() -> None:
    parser = argparse.ArgumentParser()
    ways = parser.add_mutually_exclusive_group(required=True)
    ways.add_argument("--to-run", nargs=2, type=Path, metavar=("FOLDER", "FILE"))
    ways.add_argument("--to-transformers", nargs=2, type=Path, metavar=("FILE", "FOLDER"))
    options = parser.parse_args()
    model = tiny_llama().model_spec.model
    adapter = Llama3StateDictAdapter(model, None)
    if options.to_run:
        folder, file = options.to_run
        shards = map(load_file, folder.glob("*.safetensors"))
        state = adapter.from_hf({name: each for shard in shards for name, each in shard.items()})
        save_file({name: each.clone() for name, each in state.items()}, file)  # Unties them.
    else:
        file, folder = options.to_transformers
        given = load_file(file)
        state = adapter.to_hf(given)
        if len(state) != len(given):  # The adapter skips what it doesn't know.
            raise ValueError(f"only {len(state)} of the {len(given)} tensors are this model's")
        folder.mkdir(parents=True, exist_ok=True)
        save_file(state, folder / "model.safetensors", {"format": "pt"})
        (folder / "config.json").write_text(json.dumps(config_of(model), indent=2))


if __name__ == "__main__":
    main()
