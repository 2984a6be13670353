"""Where a rank's tensors lie in the whole model, as Megatron's own checkpoints have it."""

from typing import Any

from megatron.core import parallel_state
from megatron.core.dist_checkpointing.mapping import ShardedTensor, ShardedTensorFactory
from torch import nn

from headwater.errors import HeadwaterError
from headwater.records import Index, Place


def places_of(model: nn.Module, vocabulary: int | None) -> dict[str, Place]:
    """`model` is a chunk, or a ModuleList of them."""
    # Each layer, expert and half of a gated matrix then has a key of its own.
    metadata = {
        "singleton_local_shards": True,
        "dp_cp_group": parallel_state.get_data_parallel_group(with_context_parallel=True),
    }
    tensors = dict(model.named_parameters()) | dict(model.named_buffers())
    is_list = isinstance(model, nn.ModuleList)
    chunks: dict[str, Any] = {f"{at}.": x for at, x in model.named_children() if is_list}
    places = {}
    for prefix, chunk in (chunks or {"": model}).items():
        for key, saved in chunk.sharded_state_dict(metadata=metadata).items():
            if (name := prefix + key) in tensors:
                shards = saved.build() if isinstance(saved, ShardedTensorFactory) else [saved]
                places[name] = _place_of(name, tuple(tensors[name].shape), shards, vocabulary)
    return places


def _place_of(name: str, shape: tuple[int, ...], shards: Any, vocabulary: int | None) -> Place:
    """The rank's tensor is its `shards`, one below the other."""
    if not _are_stacked(shape, shards):
        raise HeadwaterError(
            f"Headwater can't follow how Megatron saves {name!r}. For experts, turn "
            "moe_use_legacy_grouped_gemm off"
        )
    if not shape:
        return Place(name=shards[0].key)
    rows, own = 0, []
    parts: dict[str, Index] = {}
    for shard in shards:
        first = rows + shard.global_offset[0]
        own.append(slice(first, first + shard.local_shape[0]))
        parts[shard.key] = slice(rows, rows + shard.global_shape[0])
        rows += shard.global_shape[0]
    first = shards[0]
    if first.allow_shape_mismatch and vocabulary is not None:  # Its rows are the words.
        if not 0 < vocabulary <= rows:
            raise HeadwaterError(f"vocabulary is {vocabulary}, but {name!r} has {rows} rows")
        rows = vocabulary
    others = zip(first.global_offset[1:], first.local_shape[1:], strict=True)
    index: Any = (own, *(slice(start, start + count) for start, count in others))
    return Place((rows, *first.global_shape[1:]), index, first.key, parts if shards[1:] else None)


def _are_stacked(shape: tuple[int, ...], shards: Any) -> bool:
    if not isinstance(shards, list) or not all(isinstance(x, ShardedTensor) for x in shards):
        return False
    are_alike = all(not x.prepend_axis_num and x.local_shape[1:] == shape[1:] for x in shards)
    rows = sum(sum(each.local_shape[:1]) for each in shards)
    return are_alike and rows == sum(shape[:1]) and len({x.key for x in shards}) == len(shards)
