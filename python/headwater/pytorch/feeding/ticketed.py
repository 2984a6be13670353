"""A DataLoader whose batches come with their tickets."""

from collections.abc import Callable, Iterable, Iterator, Mapping
from typing import Any

from torch.utils.data import DataLoader, default_collate

from headwater.errors import HeadwaterError
from headwater.samples.samplers import Batches
from headwater.samples.tickets import INDEX, Rows, Ticket, stubs_in


def loader(
    rows: Any,
    batches: Iterable[list[int]],
    *,
    collate_fn: Callable[[Any], Any] | None = None,
    keep: Callable[[Any], object] | None = None,
    packs: bool = False,
    kind: Callable[..., Any] = DataLoader,
    **options: Any,
) -> Any:
    """A DataLoader over `rows` that gives pairs of a ticket and a batch.

    Args:
        batches: From `site.batches`, or any batch sampler that passes its indices on.
        collate_fn: As for a DataLoader. It must keep every row, in their order if the loop cuts
            tickets.
        keep: Says whether to train a row. The ticket leaves the others out. If no row is left,
            the batch is None.
        packs: Says that `collate_fn` keeps every row, though its batch has another length.
        kind: Another class of loader, such as torchdata's StatefulDataLoader. It gets `options`.
    """
    reader = Reader(rows, collate_fn or default_collate, keep, counts=bool(collate_fn) > packs)
    return kind(reader, batch_sampler=Orders(batches), collate_fn=reader.collate, **options)


class Orders:
    """Puts each batch's stubs in one array, which reaches a worker far sooner."""

    def __init__(self, batches: Iterable[list[int]]) -> None:
        self._batches: Any = batches

    def __iter__(self) -> Iterator[Rows[int]]:
        if type(self._batches) is Batches:
            return (Rows(each[:, INDEX].tolist(), each) for each in self._batches.stubs())
        return (Rows(map(int, each), stubs_in([*each])) for each in self._batches)

    def __len__(self) -> int:
        return len(self._batches)

    @property
    def has_run_out(self) -> bool:
        """Whether the run had no free sample at the last request."""
        return isinstance(self._batches, Batches) and self._batches._supply.has_run_out

    def remain(self) -> bool:
        """As for `Batches`. Another sampler is taken to have more."""
        return self._batches.remain() if isinstance(self._batches, Batches) else True

    def state_dict(self) -> dict[str, object]:
        """As for `Batches`."""
        return {}

    def load_state_dict(self, state: object) -> None:
        pass


class Reader:
    """Stands for the data set, in a worker too."""

    def __init__(
        self,
        rows: Any,
        collate: Callable[[Any], Any],
        keep: Callable[[Any], object] | None,
        counts: bool,
    ) -> None:
        self._rows, self._collate, self._keep, self._counts = rows, collate, keep, counts

    def __len__(self) -> int:
        return len(self._rows)

    def __getitems__(self, order: Rows[int]) -> tuple[Ticket, Any]:
        ticket, read = Ticket(stubs_in(order)), getattr(self._rows, "__getitems__", None)
        rows = read([*order]) if read else [self._rows[at] for at in order]
        if self._keep:
            kept = [at for at, row in enumerate(rows) if self._keep(row)]
            return ticket[kept], [rows[at] for at in kept]
        for at, row in enumerate(rows if isinstance(rows, list | tuple) else ()):
            if row is None:
                raise HeadwaterError(
                    f"a row is None, at place {at} of the samples {[*order]!r:.80}, and the run "
                    "would count it as trained. Pass keep=lambda row: row is not None to "
                    "headwater.loader, so that the ticket leaves it out"
                )
        return ticket, rows

    def collate(self, found: tuple[Ticket, Any]) -> tuple[Ticket, Any]:
        ticket, rows = found
        if not len(ticket):
            return ticket, None
        batch = self._collate(rows)
        if self._counts and not has_length(batch, len(ticket)):
            raise HeadwaterError(
                f"collate_fn was given {len(ticket)} rows, beginning with sample "
                f"{ticket.stubs[0, INDEX]}, and nothing in its batch has that length. To drop "
                "rows, pass keep=lambda row: ... to headwater.loader, so that the ticket leaves "
                "them out. If the batch holds every row in another shape, pass packs=True"
            )
        return ticket, batch


def has_length(batch: Any, count: int, depth: int = 4) -> bool:
    """Whether the batch, or one of its fields, has an entry for each row."""
    if not depth:
        return False
    if hasattr(batch, "shape"):
        return tuple(batch.shape[:1]) == (count,)
    if isinstance(batch, list | tuple):
        lengths = {tuple(getattr(each, "shape", ())[:1]) for each in batch}
        are_shorter_fields = len(lengths) == 1 and () < lengths.pop() < (count,)
        if len(batch) == count and not are_shorter_fields:
            return True
        return any(has_length(each, count, depth - 1) for each in batch)
    named = batch if isinstance(batch, Mapping) else getattr(batch, "__dict__", {})
    return any(has_length(each, count, depth - 1) for each in named.values())
