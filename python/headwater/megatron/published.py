"""Gives a GPTModel the names and the configuration of the same model in transformers."""

import re
from dataclasses import replace
from typing import Any

import torch
from megatron.core.models.gpt import GPTModel
from torch.nn import functional

from headwater.errors import HeadwaterError
from headwater.records import Index, Place

# Megatron's settings that change what a model computes, as all of the models below have them.
SETTINGS = {
    "normalization": "RMSNorm",
    "gated_linear_unit": True,
    "activation_func": functional.silu,
    "softmax_type": "vanilla",
    "moe_router_score_function": "softmax",
    "moe_layer_freq": 1,
}
UNUSED_SETTINGS = """
    activation_func_clamp_value apply_residual_connection_post_layernorm attention_output_gate
    experimental_attention_variant glu_linear_offset heterogeneous_block_specs
    layernorm_zero_centered_gamma moe_apply_probs_on_input moe_latent_size moe_router_group_topk
    moe_router_enable_expert_bias moe_router_topk_scaling_factor mtp_num_layers no_rope_freq
    moe_shared_expert_intermediate_size multi_latent_attention qk_l2_norm rotary_interleaved
    softmax_scale window_size
"""
# By whether it has experts, norms of q and k, biases of q, k and v, and all other biases.
MODELS = {
    (False, False, False, False): ("llama", "Llama"),
    (False, False, True, True): ("llama", "Llama"),
    (False, False, True, False): ("qwen2", "Qwen2"),
    (False, True, False, False): ("qwen3", "Qwen3"),
    (True, False, False, False): ("mixtral", "Mixtral"),
    (True, True, False, False): ("qwen3_moe", "Qwen3Moe"),
}
# Patterns of Megatron's checkpoint keys. Each one that matches is applied, in this order.
RENAMES = {
    r"^embedding\.word_embeddings": "model.embed_tokens",
    r"^output_layer": "lm_head",
    r"^decoder\.final_layernorm": "model.norm",
    r"^decoder\.layers": "model.layers",
    r"self_attention\.linear_qkv\.layer_norm_": "input_layernorm.",
    r"mlp\.linear_fc1\.layer_norm_|pre_mlp_layernorm\.": "post_attention_layernorm.",
    r"self_attention\.linear_proj": "self_attn.o_proj",
    r"self_attention\.(q|k)_layernorm": r"self_attn.\1_norm",
    r"linear_fc1\.(weight|bias)_w$": r"gate_proj.\1",
    r"linear_fc1\.(weight|bias)_v$": r"up_proj.\1",
    r"linear_fc2": "down_proj",
    r"experts\.experts": "experts",
    r"mlp\.router": "mlp.gate",
}
MIXTRAL_RENAMES = {
    r"\.mlp\.": ".block_sparse_moe.",
    "gate_proj": "w1",
    "down_proj": "w2",
    "up_proj": "w3",
}
FUSED = "self_attention.linear_qkv"


class NoCounterpartError(HeadwaterError):
    def __init__(self, cause: str) -> None:
        super().__init__(f"Headwater knows no model of transformers that has {cause}")


def publish(model: Any, places: dict[str, Place]) -> dict[str, Place]:
    """`places` have the keys of Megatron's checkpoints."""
    is_mixtral = config_of(model, None)["model_type"] == "mixtral"

    def renamed(key: str) -> str:
        for pattern, name in (RENAMES | (MIXTRAL_RENAMES if is_mixtral else {})).items():
            key = re.sub(pattern, name, key)
        return key

    published = {}
    for own, place in places.items():
        name = renamed(place.name or own)
        parts = {renamed(key): index for key, index in (place.parts or {}).items()}
        if FUSED in name:
            rows = _rows_of_heads(model.config)
            parts = {name.replace(FUSED, f"self_attn.{x}_proj"): rows[x] for x in rows}
        is_tied = model.share_embeddings_and_output_weights and name == "model.embed_tokens.weight"
        aliases = ("lm_head.weight",) if is_tied else ()
        published[own] = replace(place, name=name, parts=parts or None, aliases=aliases)
    return published


def config_of(model: Any, vocabulary: int | None) -> dict[str, object]:
    if type(model) is not GPTModel:
        raise NoCounterpartError(f"the class {type(model).__name__}")
    config = model.config
    differing = [key for key, usual in SETTINGS.items() if getattr(config, key, usual) != usual]
    for key in differing + [key for key in UNUSED_SETTINGS.split() if getattr(config, key, None)]:
        raise NoCounterpartError(f"{key}={getattr(config, key)!r}")
    # That router doesn't scale the chosen experts' weights to a sum of one.
    if config.num_moe_experts and config.moe_router_load_balancing_type == "sinkhorn":
        raise NoCounterpartError("moe_router_load_balancing_type='sinkhorn'")
    experts, has_biases = config.num_moe_experts, config.add_bias_linear
    traits = bool(experts), config.qk_layernorm, config.add_qkv_bias or has_biases, has_biases
    if traits not in MODELS:
        raise NoCounterpartError("these biases beside experts or qk_layernorm")
    kind, name = MODELS[traits]
    found: dict[str, object] = {
        "model_type": kind,
        "architectures": [f"{name}ForCausalLM"],
        "vocab_size": vocabulary or model.vocab_size,
        "hidden_size": config.hidden_size,
        "intermediate_size": config.moe_ffn_hidden_size if experts else config.ffn_hidden_size,
        "num_hidden_layers": config.num_layers,
        "num_attention_heads": config.num_attention_heads,
        "num_key_value_heads": config.num_query_groups,
        "head_dim": config.kv_channels,
        "hidden_act": "silu",
        "rms_norm_eps": config.layernorm_epsilon,
        "max_position_embeddings": model.max_sequence_length,
        "rope_theta": model.rotary_base,
        "rope_scaling": _rope_scaling_of(model),
        "tie_word_embeddings": model.share_embeddings_and_output_weights,
        "bos_token_id": None,  # They are the tokenizer's to say.
        "eos_token_id": None,
    }
    if kind == "llama":
        found |= {"attention_bias": has_biases, "mlp_bias": has_biases}
    if kind == "mixtral":
        if config.moe_router_pre_softmax:
            raise NoCounterpartError("moe_router_pre_softmax without qk_layernorm")
        found["num_local_experts"] = experts
    if kind == "qwen3_moe":
        found |= {"num_experts": experts, "moe_intermediate_size": config.moe_ffn_hidden_size}
        found["norm_topk_prob"] = not config.moe_router_pre_softmax
    return found | ({"num_experts_per_tok": config.moe_router_topk} if experts else {})


def _rope_scaling_of(model: Any) -> dict[str, object] | None:
    """A job may scale the table itself. Its slowest frequency is divided by the factor."""
    rope = model.rotary_pos_emb if model.position_embedding_type == "rope" else None
    if rope is None or model.rotary_percent != 1 or rope.seq_len_interpolation_factor:
        raise NoCounterpartError("other positions than RoPE on whole heads, uninterpolated")
    width = model.config.kv_channels
    plain = model.rotary_base ** -(torch.arange(0, width, 2, device=rope.inv_freq.device) / width)
    factor = round(float(plain[-1] / rope.inv_freq[-1]), 3)
    if not torch.allclose(rope._apply_scaling(plain, factor), rope.inv_freq, rtol=1e-3, atol=0):
        raise NoCounterpartError("this scaling of RoPE")
    if factor == 1:
        return None
    bands = {"low_freq_factor": 1, "high_freq_factor": 4, "original_max_position_embeddings": 8192}
    return {"rope_type": "llama3", "factor": factor, **bands}


def _rows_of_heads(config: Any) -> dict[str, Index]:
    """Each group has its queries' rows, then its key's, then its value's."""
    groups, head = config.num_query_groups, config.kv_channels
    queries = config.num_attention_heads // groups * head
    firsts = range(0, groups * (queries + 2 * head), queries + 2 * head)
    spans = {"q": (0, queries), "k": (queries, head), "v": (queries + head, head)}
    return {
        name: ([slice(first + start, first + start + rows) for first in firsts],)
        for name, (start, rows) in spans.items()
    }
