"""How a loop describes a data set to the run."""

from collections.abc import Mapping, Sequence
from dataclasses import KW_ONLY, dataclass, field
from numbers import Integral, Real
from typing import Any

from headwater.errors import HeadwaterError
from headwater.samples.content import FileSamples, content_of, digest_in_worker
from headwater.samples.likeness import NO_LIKENESS, Likeness
from headwater.settings import FilePath


def check_count(what: str, count: object, least: int = 1) -> None:
    """The library has tighter limits, but takes only numbers of 64 bits."""
    if not (isinstance(count, Integral) and least <= int(count) < 2**63):
        raise HeadwaterError(f"{what} is {count!r:.80}; give an integer from {least} to 2**63")


class Default(int):
    """A number that the user hasn't given."""


ONE_PASS = Default(1)


@dataclass(frozen=True)
class Data:
    """Samples with the indices from 0 to `size` - 1. Hubs never see the samples themselves.

    Attributes:
        name: What `headwater data` calls the set.
        content: Any bytes that stand for the data. Sites share a set if this and `size` are the
            same. Without it, the name stands in.
        passes: How often the run trains each sample, or None for no end. The run makes the most
            passes that any site has asked for. It is 1 by default, but None for a Trainer.
        seed: Of the order. The run keeps the seed and the block of the set's first site.
        block: The order keeps so many consecutive samples together. With `size`, it has no shuffle.
        weight: The set's part in a mixture. A dict gives it at some of the run's steps. It is
            linear between those, and level outside them.
        check: Whether a Trainer compares its rows with those of the set's first site. Turn it off
            for rows that hold a site's own paths.
        likeness: `of` sets it. Sites also share a set if their rows differ only by rounding.
    """

    name: str
    size: int
    _: KW_ONLY
    content: bytes = b""
    passes: int | None = ONE_PASS
    seed: int = 0
    block: int = 1
    weight: float | Mapping[int, float] = 1
    check: bool = True
    likeness: Likeness = field(default=NO_LIKENESS, compare=False, repr=False)

    def __post_init__(self) -> None:
        if not isinstance(self.name, str) or not isinstance(self.content, bytes):
            raise HeadwaterError("a data set's name must be a str, and its content must be bytes")
        check_count("a data set's size", self.size)
        check_count("passes", 1 if self.passes is None else self.passes)
        check_count("seed", self.seed, least=0)
        check_count("block", self.block)
        if not all(isinstance(number, Real) for point in self.weights.items() for number in point):
            raise HeadwaterError(
                f"weight is {self.weight!r:.80}; give a number, or a dict of numbers by step"
            )

    @classmethod
    def of(
        cls, rows: Any, name: str = "data", *, in_worker: bool = False, **options: Any
    ) -> "Data":
        """Of an array, a list or a map-style data set. It reads the rows, up to about 1 GiB.

        With `in_worker`, a DataLoader's worker reads those. A data set that opens its files at the
        first read needs that, or the workers of your own loader would all share them.
        """
        if isinstance(rows, str) or not (hasattr(rows, "__len__") and hasattr(rows, "__getitem__")):
            raise HeadwaterError(
                f"a {type(rows).__name__} has no rows by index. For a stream, use site.stream"
            )
        check_count("a data set's size", len(rows))
        content, likeness = (digest_in_worker if in_worker else content_of)(rows)
        return cls(name, len(rows), content=content, likeness=likeness, **options)

    @classmethod
    def of_files(cls, paths: Sequence[FilePath], name: str = "files", **options: Any) -> "Data":
        """Each file is one sample. Sites may keep them anywhere, but list them in one order."""
        check_count("the number of files", len(paths))
        content, likeness = content_of(FileSamples(paths))
        only_survey = NO_LIKENESS._replace(survey=likeness.survey)
        return cls(name, len(paths), content=content, likeness=only_survey, **options)

    @property
    def weights(self) -> Mapping[int, float]:
        """By step."""
        return self.weight if isinstance(self.weight, Mapping) else {0: self.weight}
