"""What each rank of a site has of the run's tensors, and which ranks have the same values."""

import itertools
import math
from collections import Counter, defaultdict
from typing import NamedTuple

import torch

from headwater.errors import HeadwaterError
from headwater.pytorch.model.places import Piece
from headwater.pytorch.model.tensors import Role

Pieces = tuple[tuple[str, Piece], ...]  # By the run's names.


class Spec(NamedTuple):
    """What every rank knows of a tensor, whether or not it has any of it."""

    name: str
    shape: tuple[int, ...]
    role: Role
    dtype: torch.dtype
    kind: str
    aliases: list[str]


class Claim(NamedTuple):
    """A rank's tensor has those pieces, and the rank has a range of its values."""

    pieces: Pieces
    first: int
    values: int

    def overlap(self, other: "Claim") -> range:
        ends = (each.first + each.values for each in (self, other))
        return range(max(self.first, other.first), min(ends))


Contents = dict[Claim, list[tuple[Spec, int]]]  # With the number of values that it has of each.


class Link(NamedTuple):
    """Two stages may cut their copies of a tied tensor in different ranges. The first stage then
    exchanges all of it with the hub, and passes the values on."""

    pieces: Pieces
    values: range
    sender: int
    receiver: int

    @property
    def pair(self) -> tuple[int, ...]:
        return tuple(sorted((self.sender, self.receiver)))


class Census:
    """Raises unless the ranks together have every value."""

    def __init__(self, ranks: list[Contents]) -> None:
        self.specs: dict[str, Spec] = {}
        # The ranks that exchange each claim's values. Followers' claims aren't among them.
        self.holders: dict[Claim, list[int]] = defaultdict(list)
        for rank, contents in enumerate(ranks):
            for claim, parts in contents.items():
                if claim.values:
                    self.holders[claim].append(rank)
                for spec, _ in parts:
                    self._note(spec, rank)
        self.links: list[Link] = []
        for follower, leaders in _followers_among(list(self.holders)).items():
            for receiver, leader in itertools.product(self.holders.pop(follower), leaders):
                ends = self.holders[leader][0], receiver
                self.links.append(Link(leader.pieces, leader.overlap(follower), *ends))
        held: Counter[str] = Counter()
        for claim, holders in self.holders.items():
            held.update({spec.name: values for spec, values in ranks[holders[0]][claim]})
        for name, spec in self.specs.items():  # The hub checks this too, but can't name the tensor.
            if held[name] != (values := math.prod(spec.shape)):
                raise HeadwaterError(
                    f"the ranks' pieces of {name!r} have {held[name]} values, and the whole has "
                    f"{values}. Pieces must be equal or apart, and group= must have every rank "
                    "that holds one"
                )

    def _note(self, spec: Spec, rank: int) -> None:
        if (first := self.specs.setdefault(spec.name, spec))[:4] != spec[:4]:
            raise HeadwaterError(
                f"{spec.name!r} differs between ranks: it is {_describe(first)} on one, and "
                f"{_describe(spec)} on rank {rank}. Declare a plain shard's place in places="
            )


def _describe(spec: Spec) -> str:
    return f"a {spec.role.name.lower()} of {spec.dtype} and the shape {list(spec.shape)}"


def _followers_among(claims: list[Claim]) -> dict[Claim, list[Claim]]:
    """Those whose ranges overlap earlier ones', each with the claims that have its values."""
    by_pieces = defaultdict(list)
    for claim in claims:
        by_pieces[claim.pieces].append(claim)
    followers = {}
    for alike in by_pieces.values():
        ascending = sorted(alike, key=lambda claim: claim.first)
        if any(itertools.starmap(Claim.overlap, itertools.pairwise(ascending))):
            leaders: list[Claim] = []
            for claim in alike:
                leaders += [claim] * (not any(map(claim.overlap, leaders)))
            for claim in (each for each in alike if each not in leaders):
                followers[claim] = list(filter(claim.overlap, leaders))
    return followers
