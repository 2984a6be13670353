"""Holds a site to the run's settings that give the tensors their meaning, such as label names.

The run's recipe keeps them. An export writes those that begin with "model." into config.json.
"""

import hashlib
import json
import re
import sys
from collections.abc import Iterator, Mapping
from typing import Any

from torch import nn

from headwater._native import Site
from headwater.errors import HeadwaterError, RefusedError
from headwater.pytorch.model.tensors import Inventory, modules_of
from headwater.pytorch.ranks import Ranks

# What a configuration says of the machine, of the first weights, or of how to train or generate.
SITES_OWN = re.compile(
    r"_.*|.*(_version|_path|dtype|_token_id|_loss_coef|_implementation)|architectures|auto_map"
    r"|.*(dropout|pdrop|layerdrop|drop_path|kernel_?s$|flash|initializer).*|use_cache|return_dict"
    r"|output_(attentions|hidden_states|router_logits|past)|quantization_config|problem_type"
    r"|gradient_checkpointing|pretraining_tp|chunk_size_feed_forward|task_specific_params"
)
OF_ADAPTERS = re.compile(r"alpha|scal|rslora|fan_in_fan_out")
LONGEST_VALUE = 4000
MOST_BYTES = 16_000
MOST_SHOWN = 4

GivenSettings = Mapping[str, object]


def settings_of(inventory: Inventory, ranks: Ranks, given: GivenSettings | None) -> dict[str, str]:
    """As JSON, by name. Every rank must call it."""
    # A model that is split by hand may have a configuration of its own part.
    is_split = any(each.place and each.place.shape for each in inventory.tensors)
    own = {} if is_split else dict(_found_in(inventory.model))
    of_ranks = ranks.gather(own)
    found = {name: x for name, x in own.items() if all(x == y.get(name, ...) for y in of_ranks)}
    for name, value in (given or {}).items():
        if value is None:
            found.pop(name, None)
        else:
            found[name] = value
    try:
        texts = {
            name: json.dumps(value, sort_keys=True, separators=(",", ":"))
            for name, value in found.items()
        }
    except (TypeError, ValueError) as error:
        raise HeadwaterError(f"settings= must have values that JSON can hold: {error}") from error
    for name in sorted(texts, key=lambda name: -len(texts[name])):
        if len(texts[name]) > LONGEST_VALUE or sum(map(len, texts.values())) > MOST_BYTES:
            texts[name] = "#" + hashlib.blake2b(texts[name].encode(), digest_size=8).hexdigest()
    return texts


def meet_settings(native: Site, ranks: Ranks, own: Mapping[str, str]) -> None:
    """Comes after the other checks, so that a site that is refused gives the run nothing."""
    runs = ranks.gather(native.run_settings())[0]
    apart = [name for name in own if _value_of(runs.get(name, own[name])) != _value_of(own[name])]
    if apart:
        shown = (f"{x} is {own[x]:.200}, and the run's is {runs[x]:.200}" for x in apart)
        raise RefusedError(
            f"this site's {'; its '.join([*shown][:MOST_SHOWN])}. Give all sites the same "
            "settings. If the run should change, as in a new phase, stop its sites and run "
            f"`headwater recipe DIR --unset {apart[0].partition('.')[0]}`. The next site's "
            "settings then become the run's. If this setting means nothing for the weights, pass "
            f"settings={{{apart[0]!r}: None}}"
        )
    native.state_recipe([], [(name, runs.get(name, text), True) for name, text in own.items()])


def _value_of(text: str) -> object:
    """10000 is the same as 10000.0."""
    try:
        return json.loads(text, parse_constant=str)
    except ValueError:
        return text


def _found_in(model: nn.Module) -> Iterator[tuple[str, object]]:
    loaded: Any = sys.modules.get("transformers.modeling_utils")
    outermost: dict[str, Any] = {}
    for prefix, module in modules_of(model):
        is_inside = any(map(prefix.startswith, outermost))
        if loaded and isinstance(module, loaded.PreTrainedModel) and not is_inside:
            outermost[prefix] = module.config
            for name, adapter in getattr(module, "peft_config", {}).items():
                fields = (each for each in vars(adapter).items() if OF_ADAPTERS.search(each[0]))
                yield from ((f"adapter.{name}.{key}", value) for key, value in fields)
    for prefix, config in outermost.items():
        saved = json.loads(config.to_json_string())
        yield from _flat("model." if len(outermost) == 1 else f"model:{prefix}", saved)


def _flat(prefix: str, config: Mapping[str, Any]) -> Iterator[tuple[str, object]]:
    for key, value in config.items():
        if SITES_OWN.fullmatch(key):
            continue
        if isinstance(value, dict) and key.endswith(("config", "encoder", "decoder")):
            yield from _flat(f"{prefix}{key}.", value)
        else:
            yield prefix + key, value
