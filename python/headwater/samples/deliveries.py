"""Sees when a DataLoader gives a batch to the loop. It doesn't import torch."""

import sys
import threading
import traceback
import weakref
from collections import deque
from collections.abc import Callable
from types import FrameType
from typing import Any

from headwater.samples.supply import Supply, Taken

ACCELERATE, LIGHTNING = "accelerate.data_loader", ".loops.fetchers"
HAS_ENDED, ITERATION = "end_of_dataloader", "_headwater_iteration"  # On a loader of Accelerate's.
MOST_PREFETCHERS = 8


def follow_prefetchers(supply: Supply, loader: "Delivery | None") -> None:
    """Accelerate and Lightning take a batch from the loader before the loop gets the last one."""
    shards: dict[int, Shard] = {}
    fetches: Fetches | None = None
    latest, drawn_on = (loader.latest, loader.iterations) if loader else (deque(), {})
    key = id(supply)
    for module, frame in _callers():
        if not module.endswith((ACCELERATE, LIGHTNING)):
            continue
        if not supply.per_step:
            raise supply.reads_ahead(module.partition(".")[0])
        holder: Any = frame.f_locals.get("self")
        if hasattr(holder, HAS_ENDED):
            # The outermost of its frames is that of its iterator, so a mark in it lasts as long.
            shards[id(holder)] = Shard(holder, frame.f_locals.setdefault(ITERATION, object()))
        elif hasattr(holder, "fetched"):
            fetches = Fetches(holder)
        if getattr(holder, "skip_batches", 0):
            holder.skip_batches = 0  # The run has already left out what is done.

    def held_back() -> int:
        held = sum(each.holds_batch for each in shards.values())
        if len(drawn_on) > 1:  # Those of the loader's batches may have none of this set's.
            held = sum(min(each.count(key), supply.per_step) for each in [*latest][:held])
        return held + (fetches.held_back() if fetches else 0)

    supply.held_back = held_back
    supply.on_receiving = fetches.note if fetches else lambda: None


def is_cycled(supply: Supply) -> bool:
    """Whether Lightning begins a loader again as it hands that loader's last batch to the loop."""
    calls = {frame.f_code.co_name for module, frame in _callers() if module.endswith(LIGHTNING)}
    return calls == {"__next__"} and supply.has_run_out and supply.is_in_step()


class Shard:
    """A loader of Accelerate's holds a batch until its end, and still does if the loop frees it.

    `iteration` stands for the present one. The end of a later one doesn't deliver that batch.
    """

    def __init__(self, loader: Any, iteration: object) -> None:
        self._state = vars(loader)
        self._state[ITERATION] = self._iteration = iteration
        self._loader = weakref.ref(loader, self._on_freed)

    @property
    def holds_batch(self) -> bool:
        return not (self._state.get(HAS_ENDED) and self._state[ITERATION] is self._iteration)

    def _on_freed(self, _: object) -> None:
        """The rest of its state would keep its workers."""
        self._state = {key: self._state.get(key) for key in (HAS_ENDED, ITERATION)}


class Fetches:
    """Lightning fetches from all of its loaders at once, and drops the fetch if one has ended."""

    def __init__(self, fetcher: Any) -> None:
        self._fetcher = weakref.ref(fetcher)
        self._numbers: list[int] = []  # Of the fetch of each batch that the loop hasn't got.

    def note(self) -> None:
        if fetcher := self._fetcher():
            self._numbers.append(fetcher.fetched)

    def held_back(self) -> int:
        if fetcher := self._fetcher():
            delivered = fetcher.fetched - len(getattr(fetcher, "batches", ()))
            self._numbers = [number for number in self._numbers if number >= delivered]
        return len(self._numbers)


def is_resuming() -> bool:
    """Whether a StatefulDataLoader is reading up to its saved state. It drops what it reads."""
    return any(
        module.endswith(".stateful_dataloader")
        and frame.f_code.co_name in ("__init__", "load_state_dict")
        for module, frame in _callers()
    )


def calling_loader() -> "Delivery | None":
    """One for each iteration of a DataLoader, however many of the run's samplers that draws on."""
    for _, frame in _callers():
        if frame.f_code.co_name == "_next_index":
            loader = frame.f_locals["self"]
            has_workers = loader._num_workers > 0
            holder = loader if has_workers else loader._dataset_fetcher
            name = "_process_data" if has_workers else "fetch"
            found: Delivery | None = vars(holder).pop(name, None)
            # Persistent workers keep their iterator, but each iteration has its own tasks.
            if not found or found.tasks is not getattr(loader, "_task_info", found.tasks):
                found = Delivery(loader, getattr(holder, name))
            setattr(holder, name, found)
            return found
    return None


class Delivery:
    """Stands around the method from which a DataLoader's iterator gets each batch's rows."""

    def __init__(self, loader: Any, method: Any) -> None:
        # An iterator stops its workers as soon as the loop has dropped it.
        self._method: Callable[[], Any] = weakref.WeakMethod(method)
        self._loader: Any = weakref.proxy(loader)
        self.tasks = getattr(loader, "_task_info", ())  # Those that the loop has yet to get.
        self.iterations: dict[Supply, int] = {}  # Those that it has begun.
        self._expected: dict[int, list[tuple[Supply, Taken]]] = {}  # By task.
        self._may_resume = True
        self.has_ended: Callable[[], bool] = lambda: True  # Once its sampler has.
        if loader._num_workers > 0:
            self.has_ended = _watch_for_end(loader)
        # For the last batches, the newest first: the id of the supply of each of their parts.
        self.latest: deque[list[int]] = deque(maxlen=MOST_PREFETCHERS)

    def expect(self, supply: Supply, taken: Taken) -> None:
        if supply.site._rank_count > 1:
            self._loader._in_order = True  # The first rank speaks for all, so they need one order.
        task = getattr(self._loader, "_send_idx", 0)
        self._expected.setdefault(task, []).append((supply, taken))

    def __call__(self, *given: object) -> object:
        tasks = [task for task in self._expected if task not in self.tasks]
        due = [each for task in tasks for each in self._expected.pop(task)]
        try:
            rows = self._method()(*given)
        except Exception:
            for supply, taken in due:
                supply.on_failed_read(taken)
            raise
        self._may_resume = self._may_resume and is_resuming()
        parts = [] if self._may_resume else [id(supply) for supply, _ in due]
        # A sampler that took several at once may be giving them out one by one.
        is_rest = not due and self.latest and len(self.latest[0]) > 1
        self.latest.appendleft(self.latest[0] if is_rest else parts)
        for supply, taken in due:
            (supply.return_ahead if self._may_resume else supply.receive)(taken)
        return rows


def _watch_for_end(loader: Any) -> Callable[[], bool]:
    """Workers meet the sampler's end long before the loop meets the loader's."""
    vars(loader).pop("_next_data", None)
    method: Callable[[], Any] = weakref.WeakMethod(loader._next_data)
    end = threading.Event()

    def next_data() -> object:
        try:
            return method()()
        except StopIteration:
            end.set()
            raise

    loader._next_data = next_data
    return end.is_set


def _callers() -> list[tuple[str, FrameType]]:
    """Those of the function that calls it. Its own frame would keep all of them alive."""
    frames = traceback.walk_stack(sys._getframe(2))
    return [(frame.f_globals.get("__name__", ""), frame) for frame, _ in frames]
