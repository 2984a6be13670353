"""The names and shapes that a model's tensors have in the run: those of a saved model.

A module may save a tensor under another name, or in several parts, as with fused matrices.
"""

import logging
import math
import sys
from collections.abc import Callable, Iterator
from contextlib import ExitStack, suppress
from functools import partial
from typing import TypeVar, cast

import torch
from torch import jit, nn
from torch.distributed.fsdp import FullyShardedDataParallel
from torch.distributed.tensor import DTensor

from headwater.errors import HeadwaterError, RefusedError
from headwater.events import say
from headwater.pytorch.model.places import Part
from headwater.pytorch.model.sampled import PLAIN_TYPES
from headwater.pytorch.model.tensors import WRAPPED, Inventory, ModelTensor, Role, modules_of
from headwater.pytorch.model.tracing import Traced, parts_in
from headwater.pytorch.ranks import Ranks

NARROW_INTEGERS = (torch.int32, torch.int16, torch.int8, torch.uint8)

Joined = TypeVar("Joined")
Saved = dict[str, object]
Slot = tuple[Saved, str]  # Where a module has a tensor, and its key there.
Naming = dict[ModelTensor, list[Part]]  # Only of the tensors that aren't saved as they are.


def join_as_saved(inventory: Inventory, ranks: Ranks, join: Callable[[], Joined]) -> Joined:
    """A new run gets the names of the model's state_dict. One that began with a published model
    has those of its files, and one of release 0.2 those of the model's modules."""
    tried: list[object] = []
    refusals: dict[str, str] = {}
    # In a run that began before `buffers` named them, narrow integers have their own type.
    narrow = [x for x in inventory.having(Role.STATISTIC) if x.value.dtype in NARROW_INTEGERS]
    roles = [Role.STATISTIC] + [Role.DISCRETE] * ranks.most(bool(narrow))
    for role, (source, naming) in ((x, y) for x in roles for y in _namings(inventory, ranks)):
        names = [part.name for parts in naming.values() for part in parts]
        if (every := ranks.gather((role, names))) in tried:
            continue
        tried.append(every)
        for tensor in inventory.tensors:
            tensor.saved = naming.get(tensor)
        for tensor in narrow:
            tensor.role = role
        try:
            return join()
        except RefusedError as error:
            refusals.setdefault(str(error), source)
    first, *others = refusals
    notes = (f"With the names of {refusals[each]}: {each}" for each in others)
    raise RefusedError("\n".join([first, *notes]))


def possible_namings(inventory: Inventory) -> Iterator[Naming]:
    """All that a run of this model may have, for one that reads the run's names."""
    standing = _stand_ins(inventory)
    shapes = {name: tuple(each.shape) for name, each in standing.items()}
    saved = _trace(inventory, standing)
    yield _naming_of(inventory, parts_in(saved, shapes), must_follow=False)
    published = parts_in(_publish(inventory.model, saved), shapes)
    yield _naming_of(inventory, published, must_follow=False)
    yield {}


def _warn_of_extra_state(inventory: Inventory, saved: Saved) -> None:
    """It comes from `get_extra_state`, or from a hook that adds a key."""
    keys = [
        f"{prefix}_extra_state"
        for prefix, module in modules_of(inventory.model)
        if type(module).get_extra_state is not nn.Module.get_extra_state
        if not isinstance(module, jit.ScriptModule)
    ]
    keys += [key for key, value in saved.items() if not isinstance(value, Traced)]
    if keys := [key for key in dict.fromkeys(keys) if key not in inventory.by_name]:
        say(
            logging.WARNING,
            f"a run has only parameters and buffers, so an export will lack {keys[0]!r} and its "
            f"like ({len(keys)} in all). Load it with strict=False, or keep that state in a buffer",
        )


def _namings(inventory: Inventory, ranks: Ranks) -> Iterator[tuple[str, Naming]]:
    standing = _stand_ins(inventory)
    shapes = {name: tuple(each.shape) for name, each in standing.items()}
    saved = _trace(inventory, standing)
    _warn_of_extra_state(inventory, saved)
    own = _naming_of(inventory, parts_in(saved, shapes), must_follow=True)
    _check_no_exchange(own)
    if not ranks.most(len(inventory.having(Role.FROZEN))):
        yield "its state_dict", own
    found = parts_in(_publish(inventory.model, saved), shapes)
    published = _naming_of(inventory, found, must_follow=False)
    # No hub refuses a file for lack of a frozen tensor, so a wrong try wouldn't show. transformers
    # publishes a model in the form that it was loaded from, which is where those came from.
    if not ranks.most(_trained_names(own) != _trained_names(published)):
        yield "its published files", published
    yield from {"its state_dict": own, "its published files": published, "its modules": {}}.items()


def _check_no_exchange(naming: Naming) -> None:
    """Such a model would also fit a run of release 0.2, and take each tensor for another."""
    as_saved = sorted((part.name, part.shape) for parts in naming.values() for part in parts)
    if as_saved and as_saved == sorted((each.name, each.shape) for each in naming):
        places = (f"{x.name!r}: headwater.Place(name={y.name!r})" for x, [y] in naming.items())
        raise HeadwaterError(
            "the model's state_dict exchanges the names of some tensors, so two namings would fit "
            f"the run. Pass places={{{', '.join(places):.2000}}}. In a run that release 0.2 began, "
            "give each of those a headwater.Place() without a name"
        )


def _trained_names(naming: Naming) -> list[str]:
    return [part.name for x, parts in naming.items() if x.role is Role.PARAMETER for part in parts]


def _stand_ins(inventory: Inventory) -> dict[str, Traced]:
    """Quantized weights have none."""
    return {
        name: Traced.of(name, tensor.shape, tensor.parameter.dtype)
        for name, tensor in inventory.by_name.items()
        if tensor.role not in (Role.UNSAVED, Role.LOCAL) and not tensor.parameter.is_quantized
        if type(tensor.parameter) in (*PLAIN_TYPES, DTensor)
    }


def _trace(inventory: Inventory, standing: dict[str, Traced]) -> Saved:
    """The model's state_dict, of stand-ins. Only modules that change theirs are asked."""
    saved: Saved = dict(standing)
    for prefix, module in _outermost_savers(inventory.model):
        slots = {
            name: slot for name, slot in _slots_in(inventory, module, prefix) if name in standing
        }
        roles = {each.role for name in slots if not (each := inventory.by_name[name]).place}
        if not roles:
            continue
        try:
            theirs = _state_dict_with(standing, slots, module)
        except Exception as error:  # It is the user's code, and may want real values.
            say(
                logging.WARNING if Role.PARAMETER in roles else logging.DEBUG,
                f"can't tell how {type(module).__name__} saves its tensors, so an export has them "
                f"as named_parameters() does: {error!r}",
            )
            continue
        for name in slots:
            saved.pop(name, None)
        for key, value in theirs.items():
            name = prefix + ".".join(word for word in key.split(".") if word not in WRAPPED)
            # Any values may have been written into a new tensor, so it counts as computed.
            is_new = name in slots and type(value) is torch.Tensor
            saved[name] = standing[name] + 0 if is_new else value
    return saved


def _state_dict_with(standing: dict[str, Traced], slots: dict[str, Slot], root: nn.Module) -> Saved:
    with ExitStack() as undo, torch.no_grad():
        for name, (held, key) in slots.items():
            _swap(undo, held, key, standing[name])
        for wrapper in FullyShardedDataParallel.fsdp_modules(root):  # It would gather the model.
            for hooks in ("_state_dict_hooks", "_state_dict_pre_hooks"):
                _swap(undo, vars(wrapper), hooks, {})
        return root.state_dict()


def _swap(undo: ExitStack, held: Saved, key: str, value: object) -> None:
    undo.callback(partial(held.update, {key: held[key]}) if key in held else partial(held.pop, key))
    held[key] = value


def _outermost_savers(model: nn.Module) -> Iterator[tuple[str, nn.Module]]:
    inside: set[nn.Module] = set()
    for prefix, module in modules_of(model):
        if module not in inside and _changes_state_dict(module):
            inside.update(each for each in module.modules() if each is not module)
            yield prefix, module


def _changes_state_dict(module: nn.Module) -> bool:
    if isinstance(module, jit.ScriptModule) or not module._modules.keys().isdisjoint(WRAPPED):
        return False
    return bool(module._state_dict_hooks) or any(
        getattr(type(module), method) is not getattr(nn.Module, method)
        for method in ("state_dict", "_save_to_state_dict")
    )


def _slots_in(
    inventory: Inventory, root: nn.Module, root_prefix: str
) -> Iterator[tuple[str, Slot]]:
    for prefix, module in modules_of(root, root_prefix):
        if module in inventory.shards:
            held = cast(Saved, module._parameters)
            yield from ((prefix + key, (held, key)) for key in inventory.shards[module].masters)
        for tensors in (module._parameters, module._buffers):
            if isinstance(tensors, dict):  # TorchScript's takes no stand-in.
                yield from ((prefix + key, (cast(Saved, tensors), key)) for key in tensors)


def _publish(model: nn.Module, saved: Saved) -> Saved:
    """What `save_pretrained` of transformers 5 makes of a state_dict."""
    loading = sys.modules.get("transformers.core_model_loading")
    if loading is None:
        return saved
    for prefix, module in modules_of(model):
        if not prefix and isinstance(module, sys.modules["transformers"].PreTrainedModel):
            with suppress(Exception):  # Some conversions have no reverse.
                return dict(loading.revert_weight_conversion(module, saved))
    return saved


def _naming_of(
    inventory: Inventory, found: dict[str, list[Part | None]], must_follow: bool
) -> Naming:
    naming: Naming = {}
    for tensor in inventory.tensors:
        names = [name for name in (tensor.name, *tensor.tied) if name in found]
        if tensor.place or not names:
            continue
        parts = _merged([part for name in names for part in found[name] if part])
        is_whole = sum(part.values for part in parts) == math.prod(tensor.shape)
        is_trimmed = len(parts) == 1 and all(all(found[name]) for name in names)  # Of padding.
        if is_whole and len(parts) == 1 and parts[0].shape == tensor.shape:
            if parts[0].name != tensor.name:
                naming[tensor] = parts
        elif tensor.role in (Role.PARAMETER, Role.FROZEN) and (is_whole or is_trimmed):
            naming[tensor] = parts
        elif tensor.role is Role.PARAMETER and must_follow:
            raise HeadwaterError(
                f"the model's state_dict has {tensor.name!r} only in another order, joined with "
                "another tensor, or computed, so an export can't be loaded as one. To share and "
                f"export it as it is, pass places={{{tensor.name!r}: headwater.Place()}}"
            )
    return naming


def _merged(parts: list[Part]) -> list[Part]:
    """Values that are saved under several names are shared under the first."""
    firsts: dict[object, Part] = {}
    for part in parts:
        key = tuple(each.tobytes() for each in part.indexes)
        first = firsts.setdefault(key, part)
        if first is not part:
            firsts[key] = first._replace(aliases=(*first.aliases, part.name))
    return list(firsts.values())
