"""Reads acknowledged versions from a hub, and reports what was measured on them."""

import itertools
import logging
import math
import operator
import time
from collections.abc import Callable, Collection, Generator, Iterator, Mapping
from contextlib import closing
from typing import TYPE_CHECKING, Any, SupportsFloat, TypeVar

import numpy as np
import numpy.typing as npt

from headwater import _native
from headwater.errors import HeadwaterError, UnavailableError
from headwater.events import say
from headwater.records import Shard, TensorSpec, progress_of
from headwater.settings import FilePath, find_settings

if TYPE_CHECKING:
    from torch import nn

ASK_EVERY_S = 0.1
# NumPy has no 8-bit floats, so those come as their bytes.
NUMPY_TYPES = {"F32": "f4", "F64": "f8", "I64": "i8", "I32": "i4", "I16": "i2", "I8": "i1"}
NUMPY_TYPES |= {"U8": "u1", "BOOL": "?", "F8_E4M3": "u1", "F8_E5M2": "u1"}

Answer = TypeVar("Answer")


class HeldVersion:
    """The hub keeps it until `close`, or until this process ends or is silent for 30 s."""

    def __init__(self, reader: _native.Reader, native: _native.HeldVersion) -> None:
        self._reader, self._native = reader, native
        self.number, self.digest = native.version()
        self.progress = progress_of(native.progress())
        self.tensors = [
            TensorSpec(name, tuple(shape), np.dtype(NUMPY_TYPES[kind]), buffer, tuple(tied), taken)
            for name, shape, kind, buffer, tied, taken in native.tensors()
        ]

    def __enter__(self) -> "HeldVersion":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Figures can still be reported afterwards."""
        self._native.close()

    def shards(self) -> Generator[Shard, None, None]:
        """Gives every value once, in no fixed order, and holds only a few shards in memory.

        The version's digest is checked last, so trust the values only once the loop has ended.
        """
        with closing(self._native.shards()) as stream:
            while shard := stream.next():
                index, first, values = shard
                yield Shard(self.tensors[index].name, first, values.view(self.tensors[index].dtype))

    def arrays(self) -> dict[str, npt.NDArray[Any]]:
        """All tensors but the frozen ones. A tied tensor is one array under each of its names."""
        arrays: dict[str, npt.NDArray[Any]] = {}
        for each in (each for each in self.tensors if not each.fingerprint):
            arrays |= dict.fromkeys((each.name, *each.aliases), np.empty(each.shape, each.dtype))
        for name, first, values in self.shards():
            arrays[name].reshape(-1)[first : first + len(values)] = values
        return arrays

    def load_into(self, model: "nn.Module", local: Collection[str] = ()) -> None:
        """Overwrites the model's tensors where they are. If it fails, some may be overwritten.

        `local` names the model's parameters that the run doesn't have, as for `headwater.join`.
        """
        from headwater.pytorch.model.loading import load_version

        load_version(self.tensors, self.shards, model, local)

    def report(self, figures: Mapping[str, SupportsFloat], within_s: float = math.inf) -> None:
        """Waits until the ledger has the figures. The one named "loss" judges the version."""
        if not isinstance(figures, Mapping):
            raise HeadwaterError(f'figures is {figures!r:.80}; give a dict, as in {{"loss": 2.5}}')
        self._reader.report(
            self.number, dict(itertools.starmap(_figure, figures.items())), within_s
        )


class Reader:
    """Finds its hub and its credential as `headwater.join` does.

    A call raises UnavailableError once the hub has given no answer for about `timeout_s`.
    """

    def __init__(
        self, hub: str | None = None, credentials: FilePath | None = None, timeout_s: float = 30
    ) -> None:
        if not isinstance(timeout_s, int | float) or not 0.001 <= timeout_s <= 1e6:
            raise HeadwaterError(f"timeout_s is {timeout_s!r:.80}; give 0.001 to 1e6 seconds")
        self._timeout_s = timeout_s
        found = find_settings(hub, credentials, None, None)
        self._native = self._persist(
            lambda: _native.open_reader(found.hub, found.credentials, round(1000 * timeout_s))
        )

    def __enter__(self) -> "Reader":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self._native.close()

    def hold(self, number: int | None = None) -> HeldVersion:
        """A kept or recent version, or else the newest that the hub has."""
        if number is not None:
            if not isinstance(number, int | np.integer) or not 0 <= number < 2**63:
                raise HeadwaterError(f"{number!r:.80} is no version's number")
            number = operator.index(number)
        return HeldVersion(self._native, self._persist(lambda: self._native.hold(number)))

    def follow(
        self, model: "nn.Module | None" = None, local: Collection[str] = ()
    ) -> Iterator[HeldVersion]:
        """Gives ever newer versions, and waits through outages. It never ends by itself.

        Each version is loaded into `model` first, and is held until the loop takes the next. A
        slow loop skips versions, but no pinned one that the hub has.
        """
        last, trouble = None, ""
        while True:
            try:
                version = self._take_next(last, model, local)
            except UnavailableError as error:
                if str(error) != trouble:
                    say(logging.WARNING, f"waiting for a version to read: {error}")
                version, trouble = None, str(error)
            if version is None:
                time.sleep(ASK_EVERY_S)
                continue
            last, trouble = version.number, ""
            with version:
                yield version

    def _take_next(
        self, last: int | None, model: "nn.Module | None", local: Collection[str]
    ) -> HeldVersion | None:
        held = self._native.hold(None) if last is None else self._native.hold_next(last)
        if held is None:
            return None
        version = HeldVersion(self._native, held)
        try:
            if model is not None:
                version.load_into(model, local)
        except BaseException:
            version.close()
            raise
        return version

    def _persist(self, ask: Callable[[], Answer]) -> Answer:
        deadline = time.monotonic() + self._timeout_s
        while True:
            try:
                return ask()
            except UnavailableError:
                if time.monotonic() >= deadline:
                    raise
            time.sleep(ASK_EVERY_S)


def _figure(name: object, value: Any) -> tuple[str, float]:
    if not isinstance(name, str) or not name.isprintable():
        raise HeadwaterError(f"a figure's name is a printable str, unlike {name!r:.80}")
    try:
        return name, float(value.__float__())  # float() alone would parse a str.
    except (AttributeError, TypeError, ValueError, OverflowError, RuntimeError):
        raise HeadwaterError(f"the figure {name!r:.80} is {value!r:.80}; give one number") from None
