"""Which of a model's tensors are shared with the run, and under what names.

That follows from their types, shapes and modules, and never from their values, so a model has the
same layout before and after it loads a checkpoint.
"""

import enum
import itertools
import math
from collections import Counter
from collections.abc import Collection, Iterator, Mapping
from dataclasses import dataclass, field
from fnmatch import fnmatchcase

import torch
from torch import nn
from torch.distributed.tensor import DTensor
from torch.utils.weak import WeakIdKeyDictionary

from headwater.errors import HeadwaterError
from headwater.pytorch.model.masters import GivenMasters, Master, shards_of_fsdp1
from headwater.pytorch.model.places import Part, parts_of
from headwater.pytorch.model.sampled import addresses_of, flat_of, in_memory_order, plain
from headwater.records import Place

PARAMETER_TYPES = {torch.float32: "F32", torch.bfloat16: "BF16", torch.float16: "F16"}
# Buffers of these types are tables and counters more often than they are statistics.
DISCRETE_TYPES = {
    torch.int64: "I64 exact",
    torch.int32: "I32",
    torch.int16: "I16",
    torch.int8: "I8",
    torch.uint8: "U8",
    torch.bool: "BOOL",
    torch.float8_e4m3fn: "F8_E4M3",
    torch.float8_e5m2: "F8_E5M2",
}
# Buffers travel uncompressed in every version. From this size on, a discrete one is taken for a
# mask or for packed weights, and treated like a frozen parameter.
TABLE_BYTES = 2**20

MATRIX_MODULES = (nn.Linear, nn.Embedding, nn.EmbeddingBag, nn.modules.conv._ConvNd)
PLAIN_MODULES = (nn.LayerNorm, nn.RMSNorm)

# What wrappers call the module that they wrap.
WRAPPED = (
    "_orig_mod",
    "_checkpoint_wrapped_module",
    "_fsdp_wrapped_module",
    "_forward_module",
    "_original_module",
)

# RoPE's frequencies. Megatron-Core and others keep them as a plain attribute, and not as a buffer.
ROPE_TABLE = "inv_freq"

Patterns = Collection[str | torch.Tensor]


class Parts(nn.ModuleList):
    """The stages of a pipeline that one rank runs. Each has the whole model's names."""


class Role(enum.Enum):
    PARAMETER = enum.auto()  # Trained, and shared under the update rule.
    STATISTIC = enum.auto()  # A buffer, of which versions have a snapshot.
    DISCRETE = enum.auto()  # The same, for integers and flags that `buffers` doesn't name.
    FROZEN = enum.auto()  # Stays here, must equal the run's, and may not change.
    UNSAVED = enum.auto()  # Stays here, and must begin as the run's does at joining.
    LOCAL = enum.auto()  # Stays here, and is nobody else's business.


SHARED = (Role.PARAMETER, Role.STATISTIC, Role.DISCRETE)


@dataclass(eq=False)
class ModelTensor:
    name: str  # As in named_parameters() of the model without its wrappers.
    owner: nn.Module
    attribute: str
    found: torch.Tensor
    role: Role = Role.LOCAL
    tied: list[str] = field(default_factory=list)  # Its other names in the model.
    aliases: list[str] = field(default_factory=list)  # The same, as their places have them.
    place: Place | None = None
    copy: torch.Tensor | None = None  # The model's parameter, if `found` is its master.
    master: Master | None = None
    saved: list[Part] | None = None  # What the run has of it, if not the tensor as it is.

    @property
    def run_name(self) -> str:
        return self.saved[0].name if self.saved else (self.place and self.place.name) or self.name

    @property
    def first(self) -> int:
        """Of the parameter's values that `found` has."""
        return self.master.first if self.master else 0

    @property
    def is_emptied(self) -> bool:
        """Whether the rank keeps no more of the parameter than its master's range."""
        return bool(self.master and self.master.shape is not None)

    @property
    def shape(self) -> tuple[int, ...]:
        """A DTensor's is that of the whole."""
        given = self.master.shape if self.master else None
        return tuple(self.parameter.shape) if given is None else given

    @property
    def rounded(self) -> torch.Tensor:
        """The values of `copy` that its master has."""
        if self.master and self.master.rounded is not None:
            return self.master.rounded
        copy = (plain(self.parameter) if isinstance(self.copy, DTensor) else self.parameter).data
        values = plain(self.found).numel()
        return copy if values == copy.numel() else flat_of(copy).narrow(0, self.first, values)

    @property
    def parameter(self) -> torch.Tensor:
        """What the passes use."""
        return self.value if self.copy is None else self.copy

    @property
    def value(self) -> torch.Tensor:
        """A buffer is looked up each time, since a forward pass may replace it."""
        buffers = self.owner._buffers  # TorchScript's has no get().
        buffer = buffers[self.attribute] if self.attribute in buffers else None  # noqa: SIM401
        return self.found if buffer is None else buffer

    def parts(self, whole: tuple[int, ...]) -> list[Part]:
        """The run's tensors that it has values of. `whole` is its shape in the whole model."""
        return self.saved or parts_of(self.run_name, whole, (self.place or Place()).parts)

    def make_writable(self) -> None:
        """A buffer that was assigned under inference_mode, or expanded, takes no write in place."""
        value = self.value
        steps = zip(value.shape, value.stride(), strict=True)
        is_fixed = value.is_inference() or any(size > 1 and not step for size, step in steps)
        if is_fixed and self.attribute in self.owner._buffers:
            self.owner._buffers[self.attribute] = value.clone()
        elif is_fixed:
            value.data = value.data.clone()

    @property
    def sent_type(self) -> tuple[torch.dtype, str]:
        """In torch's terms, and in the library's."""
        dtype = self.value.dtype
        if dtype in PARAMETER_TYPES:
            return dtype, PARAMETER_TYPES[dtype]
        if self.role is Role.DISCRETE or dtype == torch.bool:
            return dtype, DISCRETE_TYPES[dtype]
        return (dtype, "F64") if dtype == torch.float64 else (torch.int64, "I64")

    @property
    def kind(self) -> str:
        """TensorKind of include/headwater/types.h."""
        if len(self.shape) < 2 or isinstance(self.owner, PLAIN_MODULES):
            return "plain"
        if isinstance(self.owner, MATRIX_MODULES):
            return "matrix"
        return "stack" if len(self.shape) == 3 and "expert" in self.run_name else "by shape"


class Inventory:
    """All of a model's tensors. One that is tied comes once. The arguments are `join`'s."""

    def __init__(
        self,
        model: nn.Module,
        buffers: Patterns,
        local: Patterns,
        places: Mapping[str, Place],
        masters: GivenMasters,
        edits: Patterns = (),
    ) -> None:
        self.model = model
        self._buffers, self._local = buffers, local
        _size_observers(model)
        self.shards = shards_of_fsdp1(model)
        found = list(self._walk())
        for option, patterns in {"buffers": buffers, "local": local, "edits": edits}.items():
            _check_patterns(option, patterns, found)
        self.by_name: dict[str, ModelTensor] = {}
        self._by_object = WeakIdKeyDictionary()
        self._ties: dict[str, ModelTensor] = {}  # A tied tensor under each of its other names.
        by_memory: dict[object, ModelTensor] = {}
        for each in found:
            each.role, each.place = self._role_of(each), places.get(each.name)
            each.aliases += each.place.aliases if each.place else ()
            # Every part of a pipeline may have its own copy of a table.
            first = self.by_name.get(each.name) or by_memory.setdefault(
                _memory_of(each.found), each
            )
            if each.role in SHARED and _memory_of(first.found) != _memory_of(each.found):
                raise HeadwaterError(
                    f"two of the model's parts have a tensor named {each.name!r}; name their "
                    "modules as in the whole model, or pass it in local="
                )
            self.by_name[each.name] = self._by_object[each.found] = first
            if each.name != first.name:
                first.tied.append(each.name)
                first.aliases.append(each.run_name)
                if each.role not in (Role.UNSAVED, Role.LOCAL):
                    self._ties[each.name] = each
                first.role = min(first.role, each.role, key=lambda role: role.value)
        self.tensors = list(by_memory.values())
        self._parameters = self.having(Role.PARAMETER)
        self.edited = {self.by_name[x.name] for x in found if _matches(edits, x.name, x.found)}
        for name in sorted(places.keys() - self.by_name.keys()):
            raise HeadwaterError(f"places= has {name!r}, which is none of the model's tensors")
        for name, count in Counter(tensor.run_name for tensor in self.tensors).items():
            if count > 1:
                raise HeadwaterError(f"places= gives two of this rank's tensors the name {name!r}")
        for name, master in masters.items():
            self._take_master(name, Master(*master) if isinstance(master, tuple) else master)
        self._in_stepped: dict[torch.Tensor, list[ModelTensor]] = {}
        for each in self.tensors:
            if each.master and each.master.stepped is not None:
                self._in_stepped.setdefault(each.master.stepped, []).append(each)
        _check_apart(self.shared)
        self._note_form()

    @property
    def shared(self) -> list[ModelTensor]:
        return self.having(*SHARED)

    def having(self, *roles: Role) -> list[ModelTensor]:
        return [tensor for tensor in self.tensors if tensor.role in roles]

    def find(self, tensor: torch.Tensor) -> ModelTensor | None:
        found: ModelTensor | None = self._by_object.get(tensor)  # type: ignore[no-untyped-call]
        return found

    def within(self, tensor: torch.Tensor) -> list[ModelTensor]:
        """Those that an optimizer's tensor holds. A flat one has several."""
        found = self.find(tensor)
        return self._in_stepped.get(tensor, [found] if found else [])

    def trains_any_of(self, other: "Inventory") -> bool:
        """However each of the two models is wrapped."""
        if self.shards.keys() & other.shards.keys():
            return True
        places = {(each.owner, each.attribute) for each in self._parameters}
        return any((each.owner, each.attribute) in places for each in other._parameters)

    def is_local(self, name: str, tensor: torch.Tensor | None = None) -> bool:
        return _matches(self._local, name, tensor)

    def is_named_buffer(self, tensor: ModelTensor) -> bool:
        return any(_matches(self._buffers, x, tensor.found) for x in (tensor.name, *tensor.tied))

    def follow(self) -> None:
        """Cheap enough for every step. Pruning and parametrizing take a parameter's name away."""
        is_renamed = any(each.attribute not in each.owner._parameters for each in self._parameters)
        is_moved = any(held.get(name) is not each for held, name, each in self._links)
        if is_renamed or is_moved or sum(map(len, self._holders)) != self._entries:
            self.refresh()
        if not all(self._is_tied(*each) for each in self._ties.items()):
            self.refresh()  # The loop may have replaced a module, and tied it again.
            for name, alias in self._ties.items():
                if not self._is_tied(name, alias):
                    raise HeadwaterError(
                        f"{name!r} was one tensor with {self.by_name[name].name!r} at joining, "
                        "and the run has only one. Tie them again, or give each its own memory "
                        "before headwater.join, in a new run"
                    )

    def refresh(self) -> None:
        """Follows tensors that were replaced by others of the same name, as a load may do."""
        self._note_form()
        missing = set(self.by_name)
        for each in self._walk():
            is_first = each.name in missing
            missing.discard(each.name)
            known = self.by_name.get(each.name)
            if known is None:
                if self._role_of(each) not in (Role.UNSAVED, Role.LOCAL):
                    raise HeadwaterError(
                        f"{each.name!r} was added after joining; give the model its last form "
                        "before headwater.join"
                    )
                continue
            self._by_object[each.found] = known
            if is_first and each.name in self._ties:
                self._ties[each.name].owner = each.owner
            # Between its passes, FSDP may show a gathered copy in a parameter's place.
            is_gathered = _split_of(known.parameter) and not _split_of(each.found)
            if is_first and known.name == each.name and not is_gathered:
                if known.role in SHARED and _split_of(each.found) != _split_of(known.parameter):
                    raise HeadwaterError(
                        f"{each.name!r} was sharded anew after joining; give the model its last "
                        "form before headwater.join"
                    )
                known.owner = each.owner
                setattr(known, "found" if known.copy is None else "copy", each.found)
        for name in sorted(missing):
            if self.by_name[name].role not in (Role.UNSAVED, Role.LOCAL):
                raise HeadwaterError(
                    f"{name!r} was removed after joining; give the model its last form before "
                    "headwater.join"
                )

    def _is_tied(self, name: str, alias: ModelTensor) -> bool:
        """Two that no optimizer trains may also be apart, for as long as they are equal."""
        first = self.by_name[name]
        one, other = _in_module(first), _in_module(alias)
        if one is None or other is None:
            return False
        if one is other or (one.shape == other.shape and len({*addresses_of([one, other])}) == 1):
            return True
        is_trained = alias.role is Role.PARAMETER or other.requires_grad
        return not is_trained and torch.equal(plain(one), plain(other).to(one.device))

    def _note_form(self) -> None:
        """Links lead to the saved tensors that no optimizer holds, which a loop may replace, and
        to the saved buffers that are still None. A tensor that is added changes a holder's size."""
        modules = [each for each in self.model.modules() if isinstance(each._buffers, dict)]
        self._holders = [held for x in modules for held in (x._modules, x._parameters, x._buffers)]
        self._entries = sum(map(len, self._holders))
        untrained = self.having(Role.STATISTIC, Role.DISCRETE, Role.FROZEN)
        linked: list[Mapping[str, object]] = [module._modules for module in modules if untrained]
        if any(isinstance(each.found, nn.Parameter) for each in untrained):
            linked += [module._parameters for module in modules]
        self._links = [(held, name, each) for held in linked for name, each in held.items()]
        self._links += [
            (module._buffers, name, None)
            for module in modules
            for name, each in module._buffers.items()
            if each is None and name not in module._non_persistent_buffers_set
        ]

    def _take_master(self, name: str, given: torch.Tensor | Master) -> None:
        tensor = self.by_name.get(name)
        if tensor is None or tensor.attribute not in tensor.owner._parameters:
            raise HeadwaterError(f"masters= has {name!r}, which is none of the trained parameters")
        master = given if isinstance(given, Master) else Master(given)
        held = plain(master.values).numel()
        values = (
            plain(tensor.parameter).numel() if master.shape is None else math.prod(master.shape)
        )
        fits = 0 <= master.first <= values - held if master is given else held == values
        has_type = master.values.dtype in PARAMETER_TYPES or tensor.role is not Role.PARAMETER
        if not (has_type and fits):
            raise HeadwaterError(
                f"the master of {name!r} must have this rank's {values} values of it, as float32. "
                "If it has a range of them, give the pair of it and its first value's index"
            )
        if held < values and not plain(tensor.parameter).is_contiguous():
            raise HeadwaterError(f"{name!r} must be contiguous, since its master is a range of it")
        if _memory_of(master.values) != _memory_of(tensor.found):
            tensor.copy, tensor.found = tensor.parameter, master.values
        tensor.master = master
        self._by_object[master.values] = tensor

    def _walk(self) -> Iterator[ModelTensor]:
        for prefix, module in modules_of(self.model):
            holder, masters = self.shards.get(module, (module, {}))
            for name, master in masters.items():
                yield ModelTensor(prefix + name, holder, name, master.values, master=master)
            for name, tensor in (*module._parameters.items(), *module._buffers.items()):
                if tensor is not None and name not in masters and name != "_flat_param":
                    yield ModelTensor(prefix + name, module, name, tensor)
            if torch.is_tensor(table := vars(module).get(ROPE_TABLE)) and not table.requires_grad:
                yield ModelTensor(prefix + ROPE_TABLE, module, ROPE_TABLE, table)

    def _role_of(self, tensor: ModelTensor) -> Role:
        name, value = tensor.name, tensor.found
        if self.is_local(name, value):
            return Role.LOCAL
        is_parameter = tensor.attribute in tensor.owner._parameters
        if _matches(self._buffers, name, value) or tensor.attribute == "num_batches_tracked":
            role = Role.STATISTIC
        elif is_parameter:
            role = Role.PARAMETER if value.requires_grad else Role.FROZEN
        elif tensor.attribute in {*tensor.owner._non_persistent_buffers_set, *vars(tensor.owner)}:
            role = Role.UNSAVED
        elif value.dtype in (*PARAMETER_TYPES, torch.float64) and value.layout == torch.strided:
            role = Role.STATISTIC
        elif value.dtype in DISCRETE_TYPES and value.numel() * value.itemsize < TABLE_BYTES:
            role = Role.DISCRETE
        else:
            role = Role.FROZEN
        if role in (Role.FROZEN, Role.UNSAVED):
            return role if has_values(value) else Role.LOCAL
        if not has_values(value):
            raise HeadwaterError(f"{name!r} has no values yet; initialize the model before joining")
        if value.device.type not in ("cpu", "cuda") or value.layout != torch.strided:
            raise HeadwaterError(f"{name!r} must be a dense tensor on the CPU or a CUDA device")
        if value.is_complex() or (role is Role.PARAMETER and value.dtype not in PARAMETER_TYPES):
            raise HeadwaterError(f"{name!r} is {value.dtype}; use float32, bfloat16 or float16")
        return role


def modules_of(module: nn.Module, prefix: str = "") -> Iterator[tuple[str, nn.Module]]:
    """Leaves wrappers out of the prefixes, so that sites may wrap one model differently."""
    yield prefix, module
    is_wrapper = isinstance(module, nn.parallel.DistributedDataParallel | nn.DataParallel | Parts)
    for name, child in module._modules.items():
        if child is not None:
            is_wrapped = is_wrapper or name in WRAPPED
            yield from modules_of(child, prefix if is_wrapped else f"{prefix}{name}.")


def _in_module(tensor: ModelTensor) -> torch.Tensor | None:
    """Whatever its module has under that name now."""
    owner, key = tensor.owner, tensor.attribute
    return next((held[key] for held in (owner._parameters, owner._buffers) if key in held), None)


def _size_observers(model: nn.Module) -> None:
    """Those of quantization-aware training get a value for each channel in their first pass."""
    for module in model.modules():
        observe = dict(module.named_children()).get("weight_fake_quant")
        if observe and (weight := module._parameters.get("weight")) is not None:
            observe(weight.detach())


def _split_of(tensor: torch.Tensor) -> object:
    return (tensor.device_mesh, tensor.placements) if isinstance(tensor, DTensor) else None


def has_values(tensor: torch.Tensor) -> bool:
    return not nn.parameter.is_lazy(tensor) and not tensor.is_meta


def _matches(patterns: Patterns, name: str, tensor: torch.Tensor | None) -> bool:
    """A pattern is a tensor, or the name of a tensor or of a module, with wildcards or not."""
    return any(
        fnmatchcase(name, each) or fnmatchcase(name, f"{each}.*")
        if isinstance(each, str)
        else each is tensor
        for each in patterns
    )


def _check_patterns(option: str, patterns: Patterns, tensors: list[ModelTensor]) -> None:
    if isinstance(patterns, str):
        raise HeadwaterError(f"{option}= takes a list, such as [{patterns!r}]")
    for pattern in patterns:
        if isinstance(pattern, str) and not any(_matches([pattern], t.name, None) for t in tensors):
            raise HeadwaterError(
                f"{option}= has {pattern!r}, which names none of the model's tensors"
            )


def _memory_of(tensor: torch.Tensor) -> object:
    """The same for two tensors that are one, whether or not they are one object."""
    if isinstance(tensor, DTensor) or not has_values(tensor) or tensor.numel() == 0:
        return id(tensor)
    values = plain(tensor)
    if values.shape != tensor.shape or tensor.layout != torch.strided or tensor.is_quantized:
        return id(tensor)
    return values.device, values.data_ptr(), values.dtype, values.shape, values.stride()


def _check_apart(tensors: list[ModelTensor]) -> None:
    """Values under two names would get two different merges. Of a tensor with gaps, only the first
    value counts, since its gaps may hold another."""
    dense = [(in_memory_order(plain(tensor.value)), tensor.name) for tensor in tensors]
    spans = sorted(
        (values.data_ptr(), values.data_ptr() + count * values.itemsize, name)
        for values, name in dense
        if (count := values.numel() if values.is_contiguous() else 1)
    )
    for (_, end, name), (first, _, other) in itertools.pairwise(spans):
        if first < end:
            raise HeadwaterError(
                f"{name!r} and {other!r} share memory but aren't the same tensor; keep one of "
                "them, and take the other as a view of it in forward()"
            )
