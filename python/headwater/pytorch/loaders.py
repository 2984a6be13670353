"""Makes a data loader that the Trainer has built take its samples from the run."""

import dataclasses
import logging
from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack, closing, contextmanager
from typing import Any

from torch.utils.data import BatchSampler, IterableDataset, SequentialSampler

from headwater.content import Content, digest_in_worker, digest_of_rows
from headwater.data import Data
from headwater.errors import HeadwaterError, RefusedError
from headwater.events import say
from headwater.files import Files
from headwater.likeness import Likeness
from headwater.pytorch.chunks import rows_of
from headwater.pytorch.site import TorchSite
from headwater.pytorch.stream_files import StreamFiles
from headwater.supply import Supply

# A site that stops in the middle of a file leaves all of it to be trained again.
FEWEST_FILES = 32
TURN_OFF = "pass data=False to HeadwaterCallback"


class Feed:
    """Stands in for a loader's sampler, or for its stream. Only the training loop gets the run's
    samples from it. Any other reader, such as a callback that shows a batch, gets the original's.

    A batch of the loop's has `each` of the things that the supply counts.
    """

    def __init__(
        self, original: Any, supply: Supply, read: Callable[[], Iterator[Any]], each: int = 1
    ) -> None:
        self._original, self._supply, self._read, self._each = original, supply, read, each
        self._received_at: int | None = None  # The site's steps then.
        self._is_for_step = self._has_begun = self._was_read = self.has_one_iterator = False

    def __iter__(self) -> Iterator[Any]:
        if self.has_one_iterator and self._has_begun and not self._is_for_step:
            raise HeadwaterError(
                "a second reader of a loader with persistent workers would take over the training "
                f"loop's batches; give it a loader of its own, or {TURN_OFF}"
            )
        self._was_read |= self._is_for_step
        return self._read() if self._is_for_step else iter(self._original)

    def begin_epoch(self) -> None:
        """A plain DataLoader begins to read when its iterator is made, before the first step."""
        self._is_for_step = self._has_begun = True

    @contextmanager
    def for_step(self) -> Iterator[None]:
        if self._received_at == self._supply.site._steps:  # No step has followed those batches.
            self._supply.on_skipped_step()
        self._is_for_step = self._has_begun = True
        try:
            yield
        finally:
            self._is_for_step = False

    def receive(self, batches: int) -> None:
        if batches and not self._was_read:
            raise HeadwaterError(f"the Trainer's batches don't come from its loader; {TURN_OFF}")
        self._received_at = self._supply.site._steps
        self._supply.receive_next(batches * self._each)


class RowFeed(Feed):
    def __len__(self) -> int:
        return len(self._original)


class FileFeed(Feed, IterableDataset[Any]):
    """Accelerate reads a batch ahead, so a row counts only once the loop has it."""


class LeasedLoader:
    """Every rank makes one. `data` describes the loader's rows or files, in place of a digest."""

    def __init__(self, site: TorchSite, loader: Any, data: Data | None, undo: ExitStack) -> None:
        self._site, self._undo = site, undo
        self._loader = getattr(loader, "base_dataloader", loader)
        self._is_prepared = self._loader is not loader
        # Accelerate then reads on the first rank, and sends the others their batches.
        self._alone = type(loader).__name__ == "DataLoaderDispatcher"
        self._dispatched = site._ranks.count if self._alone and not loader.split_batches else 1
        self._feed: Feed | None = None
        is_stream = isinstance(getattr(self._loader, "dataset", None), IterableDataset)
        try:
            found: Data | str = self._files(data) if is_stream else self._rows(data)
        except HeadwaterError as error:
            found = str(error)
        of_ranks = site._ranks.gather(found)
        if self._alone:
            found = of_ranks[0]
        elif any(each != found for each in of_ranks):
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

    def begin_epoch(self) -> None:
        if self._feed:
            self._feed.begin_epoch()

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
        if self._site._ranks.count > 1 and not self._is_prepared:
            raise HeadwaterError("Accelerate doesn't split its loader among the ranks")
        if not getattr(self._loader, "in_order", True):
            raise HeadwaterError("dataloader_in_order is off")
        if given and given.size != len(rows):
            raise HeadwaterError(f"the training set has {len(rows)} rows, not {given.size}")
        return given or _endless(len(rows), self._digest(), block=1 if is_random else len(rows))

    def _digest(self) -> Content:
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
            supply.return_ahead()  # The last epoch's loader had them ready.
            while taken := supply.take(may_wait=False):
                yield from taken.indices.tolist()

        self._feed = RowFeed(self._batcher.sampler, supply, indices)
        self._feed.has_one_iterator = self._loader.persistent_workers
        self._replace(self._batcher, sampler=self._feed)

    def _files(self, given: Data | None) -> Data:
        files = StreamFiles(self._loader.dataset)
        if self._site._ranks.count > 1 and not self._alone:
            raise HeadwaterError("dispatch_batches is off")
        if given and given.size != files.count:
            raise HeadwaterError(f"the stream has {files.count} files, not {given.size}")
        if given:
            named = Likeness(given.content or given.name.encode(errors="replace"), ())
            data = given if given.likeness.outline else dataclasses.replace(given, likeness=named)
        elif files.count < FEWEST_FILES:
            raise HeadwaterError(f"the stream has fewer than {FEWEST_FILES} files")
        else:
            data = _endless(files.count, files.content())
        try:
            files.check_tails(may_read=not given)
        except HeadwaterError:
            if self._site._rank or not self._is_of_format_4(data):
                raise
        return data

    def _is_of_format_4(self, data: Data) -> bool:
        """The run goes on handing such a set out, or its done files would be trained again."""
        try:
            with closing(Supply(self._site, data, 1, alone=True, only_if_known=True)) as supply:
                return not supply.has_likeness
        except RefusedError:
            return False

    def _lease_files(self, data: Data) -> None:
        stream, workers = self._loader.dataset, self._loader.num_workers
        source = StreamFiles(stream)

        def read(index: int) -> Iterable[object]:
            # A set that was stored in format 4 has no likeness, and counts the files as shuffled.
            file = source.file(source.order[index] if files.has_likeness else index)
            file.set_epoch(self._site.seed + self._site.progress.steps)  # For its shuffle buffer.
            return rows_of(file, in_worker=workers > 0)

        files = Files(self._site, data, read, 1, at_once=max(workers, 1), alone=True)

        def rows() -> Iterator[object]:
            files.return_rows_ahead()  # The last epoch's loader had them ready.
            while taken := files.take_rows():
                yield from taken

        size = self._loader.batch_size * self._dispatched
        self._feed = FileFeed(stream, files, rows, size)
        self._replace(self._loader, dataset=self._feed, num_workers=0)

    def _replace(self, holder: object, **attributes: object) -> None:
        """A DataLoader refuses a plain assignment."""
        self._undo.callback(vars(holder).update, {key: vars(holder)[key] for key in attributes})
        vars(holder).update(attributes)


def _endless(size: int, content: Content, block: int = 1) -> Data:
    return Data("train", size, content=content[0], likeness=content[1], passes=None, block=block)
