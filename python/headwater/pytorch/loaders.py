"""Makes a data loader that the Trainer has built take its samples from the run."""

import itertools
import logging
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack, contextmanager
from typing import Any

from torch.utils.data import BatchSampler, DataLoader, IterableDataset, SequentialSampler

from headwater.content import digest_in_worker, digest_of_rows
from headwater.data import Data
from headwater.errors import HeadwaterError
from headwater.events import say
from headwater.pytorch.reseeding import picks_by_position, streams_in
from headwater.pytorch.site import TorchSite
from headwater.samplers import Stream
from headwater.supply import Supply, Taken

# A site that stops in the middle of a file leaves all of it to be trained again.
FEWEST_FILES = 32
PROBED_FILES = 8
TURN_OFF = "pass data=False to HeadwaterCallback"
# The parts of a stream of the package `datasets` that treat each file by itself.
BY_FILE = {
    *("", "Arrow", "RebatchedArrow", "SelectColumns", "VerticallyConcatenatedMultiSources"),
    *("Mapped", "Filtered", "Formatted", "BufferShuffled"),
}


class Feed:
    """Stands in for a loader's sampler, or for its stream. Only the training loop gets the run's
    samples from it. Any other reader, such as a callback that shows a batch, gets the original's.
    """

    def __init__(self, original: Any, supply: Supply, read: Callable[[], Iterator[Any]]) -> None:
        self._original, self._supply, self._read = original, supply, read
        self._is_for_step = self._has_begun = self.has_one_iterator = False

    def __iter__(self) -> Iterator[Any]:
        if self.has_one_iterator and self._has_begun and not self._is_for_step:
            raise HeadwaterError(
                "a second reader of a loader with persistent workers would take over the training "
                f"loop's batches; give it a loader of its own, or {TURN_OFF}"
            )
        return self._read() if self._is_for_step else iter(self._original)

    @contextmanager
    def for_step(self) -> Iterator[None]:
        self._note_skip()
        self._is_for_step = self._has_begun = True
        try:
            yield
        finally:
            self._is_for_step = False

    def receive(self, batches: int) -> None:
        self._supply.receive(batches)

    def _note_skip(self) -> None:
        self._supply.on_skipped_step()  # No step has followed what the loop still has.


class RowFeed(Feed):
    def __len__(self) -> int:
        return len(self._original)


class FileFeed(Feed, IterableDataset[Any]):
    """Accelerate reads a batch ahead, so a row counts only once the loop has it."""

    def __init__(
        self,
        original: Any,
        supply: Supply,
        read: Callable[[int], Iterable[object]],
        size: int,
        at_once: int,
    ) -> None:
        super().__init__(original, supply, self._rows)
        self._size = size
        self._received_at: int | None = None  # The site's steps then.
        self._ended: list[Taken] = []
        self._ahead: deque[tuple[object, list[Taken]]] = deque()  # With the files that each ends.
        self._stream = Stream(supply, (0, 1), read, 1, at_once, self._ended.append)

    def receive(self, batches: int) -> None:
        self._received_at = self._supply.site._steps if batches else None
        for _ in range(min(batches * self._size, len(self._ahead))):
            for taken in self._ahead.popleft()[1]:
                taken.receive()

    def _note_skip(self) -> None:
        if self._received_at == self._supply.site._steps:
            super()._note_skip()

    def _rows(self) -> Iterator[object]:
        yield from [row for row, _ in self._ahead]  # The last epoch's loader had them ready.
        for (row,) in self._stream:
            self._ahead.append((row, self._ended.copy()))
            self._ended.clear()
            yield row


class LeasedLoader:
    """Every rank makes one. `data` describes the loader's rows or files, in place of a digest."""

    def __init__(self, site: TorchSite, loader: Any, data: Data | None, undo: ExitStack) -> None:
        self._site, self._undo = site, undo
        self._loader = getattr(loader, "base_dataloader", loader)
        # Accelerate then reads on the first rank, and sends the others their batches.
        self._alone = type(loader).__name__ == "DataLoaderDispatcher"
        self._dispatched = site._ranks.count if self._alone and not loader.split_batches else 1
        self._feed: Feed | None = None
        is_stream = isinstance(getattr(self._loader, "dataset", None), IterableDataset)
        try:
            found: Data | str = self._files(data) if is_stream else self._rows(data)
        except HeadwaterError as error:
            found = str(error)
        if any(each != found for each in site._ranks.gather(found)):
            found = "this site's ranks have different data"
        self.is_leased = isinstance(found, Data)
        if isinstance(found, Data):
            if site._rank == 0 or not self._alone:
                (self._lease_files if is_stream else self._lease_rows)(found)
        elif data:
            raise HeadwaterError(f"the run can't hand out {data.name!r}: {found}")
        elif site._rank == 0:
            line = "the run can't hand out this data, so members that share it may repeat samples"
            say(logging.WARNING, f"{line}: {found}")

    def read_step(self, read: Callable[..., Any], *given: object, **named: object) -> object:
        """Calls `read`, whose result begins with the list of one step's batches."""
        if not self._feed:
            return read(*given, **named)
        with self._feed.for_step():
            found = read(*given, **named)
            self._feed.receive(len(found[0]))
            return found

    @property
    def _batcher(self) -> Any:
        """With several ranks, each makes all ranks' batches, and Accelerate then picks its own."""
        outer = getattr(self._loader, "batch_sampler", None)
        is_split = type(outer).__name__ == "BatchSamplerShard"
        return self._loader.batch_sampler.batch_sampler if is_split else outer

    def _rows(self, given: Data | None) -> Data:
        sampler: Any = (
            self._batcher.sampler if type(self._batcher) is BatchSampler else self._batcher
        )
        is_random = type(sampler).__name__ in ("RandomSampler", "SeedableRandomSampler")
        is_plain = not sampler.replacement if is_random else type(sampler) is SequentialSampler
        if not is_plain or len(sampler) != len(rows := self._loader.dataset):
            picker = self._loader if sampler is None else sampler
            raise HeadwaterError(f"its {type(picker).__name__} picks the rows by itself")
        if not getattr(self._loader, "in_order", True):
            raise HeadwaterError("dataloader_in_order is off")
        if given and given.size != len(rows):
            raise HeadwaterError(f"the training set has {len(rows)} rows, not {given.size}")
        block = 1 if is_random else len(rows)
        return given or Data("train", len(rows), content=self._digest(), passes=None, block=block)

    def _digest(self) -> bytes:
        loader, rows = self._loader, self._loader.dataset
        if not loader.num_workers:
            return digest_of_rows(rows.__getitem__, len(rows))
        names = "worker_init_fn", "multiprocessing_context"
        return digest_in_worker(rows, **{name: getattr(loader, name) for name in names})

    def _lease_rows(self, data: Data) -> None:
        outer = self._loader.batch_sampler
        ranks = 1 if outer is self._batcher or outer.split_batches else outer.num_processes
        size = self._batcher.batch_size * ranks * self._dispatched
        supply = Supply(self._site, data, size, least=size, alone=self._alone)

        def indices() -> Iterator[int]:
            if len(self._loader.dataset) != data.size:
                raise HeadwaterError(f"the training set has changed its length; {TURN_OFF}")
            supply.give_back(received=False)  # The last epoch's loader had them ready.
            while taken := supply.take(may_wait=False):
                yield from taken.indices.tolist()

        self._feed = RowFeed(self._batcher.sampler, supply, indices)
        self._feed.has_one_iterator = self._loader.persistent_workers
        self._replace(self._batcher, sampler=self._feed)

    def _files(self, given: Data | None) -> Data:
        stream = self._loader.dataset
        parts = [x for x in streams_in(stream, set()) if type(x).__name__.endswith("Iterable")]
        kinds = {type(x).__name__.removesuffix("Iterable").removesuffix("Examples") for x in parts}
        is_whole = type(stream).__module__.startswith("datasets.") and not stream._distributed
        if not (is_whole and kinds <= BY_FILE) or any(map(picks_by_position, parts)):
            raise HeadwaterError("the stream can't be read file by file")
        if self._site._ranks.count > 1 and not self._alone:
            raise HeadwaterError("dispatch_batches is off")
        if given and given.size != stream.num_shards:
            raise HeadwaterError(f"the stream has {stream.num_shards} files, not {given.size}")
        if given:
            return given
        if stream.num_shards < FEWEST_FILES:
            raise HeadwaterError(f"the stream has fewer than {FEWEST_FILES} files")

        def first_row(probe: int) -> object:
            file = stream.shard(stream.num_shards, probe * stream.num_shards // PROBED_FILES)
            return next(iter(file), None)

        content = digest_of_rows(first_row, PROBED_FILES)
        if content == digest_of_rows(lambda _: None, PROBED_FILES):
            raise HeadwaterError("the stream's files seem to be empty")
        return Data("train", stream.num_shards, content=content, passes=None)

    def _lease_files(self, data: Data) -> None:
        stream, workers = self._loader.dataset, self._loader.num_workers

        def read(index: int) -> Iterable[object]:
            file = stream.shard(stream.num_shards, index)
            file.set_epoch(self._site.seed + self._site.progress.steps)  # For its shuffle buffer.
            chunks = DataLoader(file, 256, num_workers=min(workers, 1), collate_fn=list)
            return itertools.chain.from_iterable(chunks)

        supply = Supply(self._site, data, 1, by_files=True, alone=True)
        size = self._loader.batch_size * self._dispatched
        self._feed = FileFeed(stream, supply, read, size, at_once=max(workers, 1))
        self._replace(self._loader, dataset=self._feed, num_workers=0)

    def _replace(self, holder: object, **attributes: object) -> None:
        """A DataLoader refuses a plain assignment."""
        self._undo.callback(vars(holder).update, {key: vars(holder)[key] for key in attributes})
        vars(holder).update(attributes)
