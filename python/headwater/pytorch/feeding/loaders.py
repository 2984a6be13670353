"""Makes a data loader that the Trainer has built take its samples from the run."""

import dataclasses
import logging
import time
from collections import deque
from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack, closing, contextmanager, nullcontext, suppress
from itertools import islice
from typing import Any

import numpy as np
from torch.utils.data import (
    BatchSampler,
    DistributedSampler,
    IterableDataset,
    SequentialSampler,
    Subset,
)

from headwater.data import Data
from headwater.errors import HeadwaterError, RefusedError
from headwater.events import say
from headwater.pytorch.feeding.chunks import rows_of
from headwater.pytorch.feeding.collators import Checked
from headwater.pytorch.feeding.stream_files import StreamFiles
from headwater.pytorch.site import TorchSite
from headwater.samples.content import Content, content_of, digest_in_worker, fixed_seeds
from headwater.samples.files import Files
from headwater.samples.likeness import NO_LIKENESS, Likeness
from headwater.samples.supply import ENDING_POLL_S, Outlook, Supply
from headwater.samples.tickets import INDEX, NO_STUBS, Stubs

# A site that stops in the middle of a file leaves all of it to be trained again.
FEWEST_FILES = 32
ROWS_COMPARED = 16  # Each time that the loader begins, if the set has a `set_epoch`.
TURN_OFF = "pass data=False to HeadwaterCallback"


class UnclearDataError(HeadwaterError):
    """Only the user knows what the run should do with this data."""


class Feed:
    """Stands in for a loader's sampler, or for its stream. Only the training loop gets the run's
    samples from it. Any other reader, such as a callback that shows a batch, gets the original's.

    `take` gives some samples or rows, and their stubs. The loader keeps their order, and makes each
    of the loop's batches from `size` of them. So the stubs can wait here, which they must, since
    Accelerate may send a batch to other ranks, and sends only tensors.
    """

    def __init__(
        self, original: Any, supply: Supply, take: Callable[[], tuple[list[Any], Stubs]], size: int
    ) -> None:
        self._original, self.supply, self._take, self._size = original, supply, take, size
        self._ahead: deque[Any] = deque()  # The loop has yet to get them.
        self._stubs = NO_STUBS  # Theirs.
        self._named = self._kept = NO_STUBS  # The last step's, and those of earlier gradients.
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
        self.supply.register.on_skipped_step()  # If no step has followed the last batches.
        self._is_for_step = self._has_begun = True
        try:
            yield
        finally:
            self._is_for_step = False

    def receive(self, batches: int, unstepped: int) -> None:
        """The gradients still hold so many `unstepped` batches, which the run has taken back."""
        if batches and not self._was_read:
            raise HeadwaterError(f"the Trainer's batches don't come from its loader; {TURN_OFF}")
        earlier = np.concatenate([self._kept, self._named])
        self._kept = earlier[: unstepped * self._size]
        self.supply.doubt(self._kept)
        count = batches * self._size
        stubs, self._stubs = self._stubs[:count], self._stubs[count:]
        for _ in stubs:
            self._ahead.popleft()
        if len(stubs) < count:  # Accelerate may have filled the last batch with repeats.
            self.supply.doubt(stubs)
        self.supply.register.name(stubs)
        self._named = stubs

    def leave_out(self, batches: int) -> None:
        """The gradients have lost so many of their first batches, perhaps on one rank only."""
        lost = self._named[: max(0, batches * self._size - len(self._kept))]
        self.supply.doubt(lost)
        self.supply.register.give_back(lost)

    def _read(self) -> Iterator[Any]:
        yield from [*self._ahead]  # The last epoch's loader had taken them.
        while things := self._take_more():
            yield from things

    def _take_more(self) -> list[Any]:
        things, stubs = self._take()
        self._ahead += things
        self._stubs = np.concatenate([self._stubs, stubs])
        return things

    def look(self) -> Outlook:
        if self._ahead or self._take_more():
            return Outlook.READY
        return Outlook.DONE if self.supply.is_over else Outlook.ENDING


class RowFeed(Feed):
    part = 0, 1  # Of each batch, unless Accelerate picks this rank's part later.
    check: Callable[[], None] | None = None  # Of the rows, once the loader has set their epoch.

    def _read(self) -> Iterator[Any]:
        if self.check:
            self.check()
        return islice(super()._read(), self.part[0], None, self.part[1])

    def __len__(self) -> int:
        return len(self._original)


class FileFeed(Feed, IterableDataset[Any]):
    """Accelerate reads a batch ahead, so a row counts only once the loop has it."""


class LeasedLoader:
    """Every rank makes one. `data` describes the loader's rows or files, in place of a digest.

    The Trainer makes no step with fewer than `per_step` batches, unless it has planned for that. So
    data with a last pass comes in whole steps, of which the last are filled with repeats.

    `passes` are for data that was given none. They count from the run's step `phase`.
    """

    def __init__(
        self,
        site: TorchSite,
        loader: Any,
        data: Data | None,
        undo: ExitStack,
        per_step: int = 1,
        passes: int = 0,
        phase: int = 0,
    ) -> None:
        self._site, self._undo, self._outer = site, undo, loader
        self._given, self._phase = data, max(0, phase)
        self._passes = (data and data.passes) or passes
        self._has_own_passes = self._phase > 0 and passes > 0 and not (data and data.passes)
        self.has_end = self._passes > 0
        self.is_over = False  # The run has made those passes.
        self.together = per_step if self.has_end else 1  # Of the loop's batches.
        self._batches: Iterator[Any] | None = None  # This epoch's, if the data has an end.
        self._loader = getattr(loader, "base_dataloader", loader)
        self._is_prepared = self._loader is not loader
        # Accelerate then reads on the first rank, and sends the others their batches.
        self._alone = type(loader).__name__ == "DataLoaderDispatcher"
        self._dispatched = site._ranks.count if self._alone and not loader.split_batches else 1
        self._feed: Feed | None = None
        is_stream = isinstance(getattr(self._loader, "dataset", None), IterableDataset)
        try:
            found: Data | str = self._files() if is_stream else self._rows()
        except UnclearDataError:
            raise
        except HeadwaterError as error:
            found = str(error)
        of_ranks = site._ranks.gather(found)
        if self._alone:
            found = of_ranks[0]
        elif any(each != found for each in of_ranks):
            found = "this site's ranks have different data"
        self.is_leased = isinstance(found, Data)
        if isinstance(found, Data):
            self.size, self.batch = found.size, 0  # The samples in a step, if it has an end.
            if site._rank == 0 or not self._alone:
                (self._lease_stream if is_stream else self._lease_rows)(found)
            self.batch = site._ranks.most(self.batch)
        elif data:
            raise HeadwaterError(f"the run can't hand out {data.name!r}: {found}")
        elif passes:
            raise UnclearDataError(
                f"the run can't hand out this data, so it can't count its epochs: {found}. If "
                "sites share the data, give all of them the same max_steps, which counts steps of "
                f"the whole run. If this site should make its epochs by itself, {TURN_OFF}"
            )
        elif site._rank == 0:
            line = "the run can't hand out this data, so members that share it may repeat samples"
            say(logging.WARNING, f"{line}: {found}")

    @property
    def has_more(self) -> bool:
        """As the loader last heard. Only the first rank knows."""
        return bool(self._feed and not self._feed.supply.has_run_out)

    @property
    def samples_over(self) -> int:
        """Those of all passes that need no more training. Every rank must ask."""
        return self._site._ranks.most(self._feed.supply.progress[0] if self._feed else 0)

    @property
    def first_batch(self) -> int:
        """Of the set's first site, or zero. Every rank must ask."""
        return self._site._ranks.most(self._feed.supply.progress[1] if self._feed else 0)

    def check_collator(self) -> None:
        if self._feed and self._loader.batch_sampler is not None:
            self._replace(self._loader, collate_fn=Checked(self._loader.collate_fn))

    def begin_epoch(self) -> None:
        self._batches = None
        if self._feed:
            self._feed.begin_epoch()

    def leave_out(self, batches: int) -> None:
        """As for `Feed`. Every rank must call it before each step."""
        if (batches := self._site._ranks.most(batches)) and self._feed:
            self._feed.leave_out(batches)

    def read_step(
        self, unstepped: int, read: Callable[..., Any], *given: Any, **named: Any
    ) -> object:
        """Calls `read`, which takes an iterator first, and gives one step's batches first."""
        with self._feed.for_step() if self._feed else nullcontext():
            if self.has_end:
                found = self._read_until_end(read, *given, **named)
            else:
                found = read(*given, **named)
            if self._feed:
                self._feed.receive(len(found[0]), unstepped)
            return found

    def _read_until_end(
        self, read: Callable[..., Any], batches: Iterator[Any], *given: object, **named: object
    ) -> Any:
        """A loader ends when no sample is free, but other sites may yet give some back."""
        if self._has_made_passes() or (self._batches is None and not self._wait_for_samples()):
            return [], None
        self._batches = batches if self._batches is None else self._batches
        while not (found := read(self._batches, *given, **named))[0] and self._wait_for_samples():
            self._batches = iter(self._outer)
        if len(found[0]) % self.together:
            raise HeadwaterError(
                f"a step has {len(found[0])} batches, and not {self.together}, so the job can't "
                "end with the data's last pass. Give the job max_steps, and the data no passes="
            )
        return found

    def _has_made_passes(self) -> bool:
        """The run's samples go on if another site has asked for more, as a second phase may."""
        done = self._feed.supply.passes_done[0] if self._feed else 0
        self.is_over = self._site._ranks.most(done) >= self._passes
        return self.is_over

    def _wait_for_samples(self) -> bool:
        """Whether any have come. Every rank takes part, to hand in the site's last steps."""
        site, feed, has_waited = self._site, self._feed, False
        while (outlook := site._ranks.most(feed.look() if feed else 0)) == Outlook.ENDING:
            site._idle()
            time.sleep(ENDING_POLL_S)
            has_waited = True
        self.is_over = outlook == Outlook.DONE or self._has_made_passes()
        if has_waited and not self.is_over:
            site._after_wait()
        return not self.is_over

    @property
    def _batcher(self) -> Any:
        """With several ranks, each makes all ranks' batches, and Accelerate then picks its own."""
        outer = getattr(self._loader, "batch_sampler", None)
        is_split = type(outer).__name__ == "BatchSamplerShard"
        return self._loader.batch_sampler.batch_sampler if is_split else outer

    def _rows(self) -> Data:
        sampler: Any = (
            self._batcher.sampler if type(self._batcher) is BatchSampler else self._batcher
        )
        is_random = type(sampler).__name__ in ("RandomSampler", "SeedableRandomSampler")
        is_plain = not sampler.replacement if is_random else type(sampler) is SequentialSampler
        rows, given = getattr(self._loader, "dataset", ()), self._given
        if self._part_of(sampler)[1] > 1:
            is_random = sampler.shuffle
        elif not is_plain or len(sampler) != len(rows):
            picker = self._loader if sampler is None else sampler
            raise HeadwaterError(f"its {type(picker).__name__} picks the rows by itself")
        elif self._site._ranks.count > 1 and not self._is_prepared:
            raise UnclearDataError(
                "nothing splits this Trainer's own loader among the site's ranks. If they should "
                "have different rows, return self.accelerator.prepare(loader) from "
                f"get_train_dataloader. If the loader is right as it is, {TURN_OFF}"
            )
        if not getattr(self._loader, "in_order", True):
            raise HeadwaterError("dataloader_in_order is off")
        if not given:
            return self._unnamed(len(rows), self._digest(), block=1 if is_random else len(rows))
        if given.size != len(rows):
            raise HeadwaterError(f"the training set has {len(rows)} rows, not {given.size}")
        likeness = given.likeness
        if given.check and likeness == NO_LIKENESS:
            with suppress(HeadwaterError):  # It may have a name since its rows have no digest.
                likeness = likeness._replace(survey=self._digest()[1].survey)
        return self._for_phase(given, likeness)

    def _part_of(self, sampler: Any) -> tuple[int, int]:
        """Of a sampler that splits the rows among exactly this site's ranks."""
        own = self._site._rank, self._site._ranks.count
        is_split = type(sampler) is DistributedSampler and not self._is_prepared
        return own if is_split and (sampler.rank, sampler.num_replicas) == own else (0, 1)

    def _unnamed(self, size: int, content: Content, block: int = 1) -> Data:
        return self._for_phase(Data("train", size, content=content[0], block=block), content[1])

    def _for_phase(self, data: Data, likeness: Likeness) -> Data:
        """A later phase may mean to have another copy of the data, as for a longer context. If it
        counts epochs, they are its own, so it needs a set of its own."""
        name, content, mark = data.name, data.content, f" from step {self._phase}"
        if self._has_own_passes:
            content = (content or name.encode(errors="replace")) + mark.encode()
            outline = likeness.outline and likeness.outline + mark.encode()
            likeness = likeness._replace(outline=outline)
        if self._has_own_passes or (self._phase and not self._given):
            name += mark
        passes = self._passes or None
        return dataclasses.replace(
            data, name=name, content=content, likeness=likeness, passes=passes
        )

    def _digest(self, indices: range | None = None) -> Content:
        loader = self._loader
        rows = Subset(loader.dataset, indices) if indices else loader.dataset
        if not loader.num_workers:
            return content_of(rows)
        names = "worker_init_fn", "multiprocessing_context"
        return digest_in_worker(rows, **{name: getattr(loader, name) for name in names})

    def _check_of_order(self, data: Data) -> Callable[[], None] | None:
        """None for a set that has no epochs, or whose rows can't be compared."""

        def digest() -> bytes | None:
            with suppress(HeadwaterError), fixed_seeds():
                return self._digest(range(0, data.size, max(1, data.size // ROWS_COMPARED)))[0]
            return None

        def check() -> None:
            if digest() != first:
                raise HeadwaterError(
                    "the training set's set_epoch has changed its rows, and the run hands rows out "
                    "by their index. If it shuffles them, remove that, since the run shuffles. If "
                    "each index keeps its sample, and only its augmentation changes, pass "
                    f'data=headwater.Data("train", {data.size}, check=False) to HeadwaterCallback'
                )

        has_epochs = data.check and hasattr(self._loader.dataset, "set_epoch")
        first = digest() if has_epochs else None
        return check if first and digest() == first else None

    def _lease_rows(self, data: Data) -> None:
        outer = self._loader.batch_sampler
        ranks = 1 if outer is self._batcher or outer.split_batches else outer.num_processes
        part = self._part_of(self._batcher.sampler)
        size = self._batcher.batch_size * ranks * part[1] * self._dispatched * self.together
        self.batch = size
        supply = Supply(self._site._tickets, data, size, least=size, alone=self._alone)

        def take() -> tuple[list[int], Stubs]:
            if len(self._loader.dataset) != data.size:
                raise HeadwaterError(f"the training set has changed its length; {TURN_OFF}")
            stubs = supply.take(may_wait=False)
            return stubs[:, INDEX].tolist(), stubs

        self._feed = RowFeed(self._batcher.sampler, supply, take, size // self.together)
        self._feed.part, self._feed.has_one_iterator = part, self._loader.persistent_workers
        self._feed.check = self._check_of_order(data)
        self._replace(self._batcher, sampler=self._feed)

    def _files(self) -> Data:
        files, given = StreamFiles(self._loader.dataset), self._given
        if self._site._ranks.count > 1 and not self._alone:
            raise HeadwaterError("dispatch_batches is off")
        if self._site._ranks.count > 1 and not self._loader.batch_size:
            raise HeadwaterError("the stream makes its own batches, and each file's last is short")
        if given and given.size != files.count:
            raise HeadwaterError(f"the stream has {files.count} files, not {given.size}")
        if not given and files.count < FEWEST_FILES:
            raise HeadwaterError(f"the stream has fewer than {FEWEST_FILES} files")
        data = self._described(files)
        try:
            files.check_tails()
        except HeadwaterError:
            if self._has_likeness_in_run(data) is not False:  # Format 4 had no such check.
                raise
        is_new = not given and self._site._rank == 0 and files.drops_rests()
        if is_new and self._has_likeness_in_run(data) is None:
            raise UnclearDataError(
                "the stream's batched map drops the rest of each batch. The run hands out files, "
                "so the map would drop one more rest at each file's end. Let the map keep its "
                f'rest. Or, if that loss is fine, pass data=headwater.Data("train", {files.count}) '
                f"to HeadwaterCallback. If this site's files are its own, {TURN_OFF}"
            )
        return data

    def _described(self, files: StreamFiles) -> Data:
        given, in_worker = self._given, self._loader.num_workers > 0
        is_checked = self._site._rank == 0 and (not given or given.check)
        survey = files.survey(in_worker) if is_checked else b""
        if not given:
            content, likeness = files.content()
            return self._unnamed(files.count, (content, likeness._replace(survey=survey)))
        if given.likeness.outline:
            return self._for_phase(given, given.likeness)
        outline = given.content or given.name.encode(errors="replace")
        return self._for_phase(given, Likeness(outline, files.numbering(in_worker), survey))

    def _has_likeness_in_run(self, data: Data) -> bool | None:
        """None if the run lacks the set. One that it has must stay handed out, or its done files
        would be trained again. Only the first rank knows."""
        if self._site._rank == 0:
            with suppress(RefusedError):
                supply = Supply(self._site._tickets, data, 1, alone=True, only_if_known=True)
                with closing(supply):
                    return supply.has_likeness
        return None

    def _lease_stream(self, data: Data) -> None:
        """A copy with other names may still list its files in the run's order."""
        by_name, listed = (StreamFiles(self._loader.dataset, each) for each in (False, True))
        try:
            self._lease_files(by_name, data)
        except RefusedError:
            if listed.order == by_name.order:
                raise
            self._lease_files(listed, self._described(listed))

    def _lease_files(self, source: StreamFiles, data: Data) -> None:
        stream, workers = self._loader.dataset, self._loader.num_workers

        def read(index: int) -> Iterable[object]:
            # A set that was stored in format 4 has no likeness, and counts the files as shuffled.
            file = source.file(source.order[index] if files.has_likeness else index)
            file.set_epoch(self._site.seed + self._site.progress.steps)  # For its shuffle buffer.
            return rows_of(file, in_worker=workers > 0)

        size = (self._loader.batch_size or 1) * self._dispatched
        whole, register = size * self.together, self._site._tickets
        least = whole if self.has_end else 1
        files = Files(register, data, read, whole, max(workers, 1), least=least, alone=True)
        self._feed = FileFeed(stream, files, files.take_rows, size)
        self._replace(self._loader, dataset=self._feed, num_workers=0)

    def _replace(self, holder: object, **attributes: object) -> None:
        """A DataLoader refuses a plain assignment."""
        self._undo.callback(vars(holder).update, {key: vars(holder)[key] for key in attributes})
        vars(holder).update(attributes)
