"""Finds what the loop writes to parameters between steps, by comparing them with the site's copy.

No such write is work, unless the loop has declared it. A load is undone, and any other write is an
error. On a device the comparison is read a step late, so that the loop never waits for it. The
device itself then spoils the update that would hold the step. journal/exact-edits.md has the
reasons.
"""

import enum
import logging
from collections.abc import Callable, Collection

import numpy as np
import torch
from torch import jit, nn

from headwater.errors import HeadwaterError
from headwater.events import say
from headwater.pytorch.devices.passes import MARGINS, USUAL_WEIGHT
from headwater.pytorch.model.sampled import Values
from headwater.pytorch.model.tensors import Inventory, ModelTensor, Role
from headwater.pytorch.steps.checksums import Checksums
from headwater.pytorch.steps.gauge import Gauge
from headwater.pytorch.steps.memory import Found, Memory

STEPS_READ_AT_ONCE = 8  # A loop's habits show in these, before a device has sent anything.
MOST_LOADS_WITH_NO_STEP = 8  # A restart may have nothing left to do.
ON_ANOTHER_RANK = "a parameter on another rank"


class Change(enum.IntEnum):
    """Of the weights that a step began from. The ranks of a site go by the highest."""

    NONE = 0
    OWN_SHARE = 1  # This rank has set its share of them right, so its replicas must follow.
    LOAD = 2
    WRITE = 3
    LATE_WRITE = 4  # The copy has a step that began from it.


class Edits(Gauge):
    def __init__(self, inventory: Inventory, memory: Memory) -> None:
        super().__init__(inventory.having(Role.PARAMETER))
        self.change, self._name = Change.NONE, ""
        self.run_is_new = False
        self.is_loading = False  # From a load's hook to the next look.
        self.is_suspect: torch.Tensor | None = None  # On the device: a look has found a write.
        self._inventory, self._memory = inventory, memory
        self._declared = {*self.parameters} & inventory.edited
        self._tables = ({*self.parameters} & _renormalized(inventory)) - self._declared
        self._trained: set[ModelTensor] = set()
        self._is_ahead = False  # The model has an optimizer's step that the copy lacks.
        self._is_in_block = False
        self._checksums = Checksums(memory, but=self._declared | self._tables)
        self._warned: set[str] = set()
        self._steps = self._keeps = self._loads = 0
        self._writes: list[int] = []  # Torch's count for each parameter.
        self._edited_in_block: set[ModelTensor] = set()
        self._edit_norm = 0.0
        self._owners = np.zeros_like(self.latest)  # Each sampled value's parameter.
        watched = self._owners.copy()  # The same, or -1 for a parameter that the loop may edit.
        margins = np.zeros_like(self.latest)
        for index, each in enumerate(self.parameters):
            is_free = each in self._declared or each in self._tables
            self.sampler.of(index, self._owners)[:] = index
            self.sampler.of(index, watched)[:] = -1 if is_free else index
            self.sampler.of(index, margins)[:] = MARGINS[each.found.dtype]
        self._watched, self._margins = (
            torch.from_numpy(each).to(self._gathered.device) for each in (watched, margins)
        )
        on_load = Hook(self._on_load)
        self._hooks = [
            each.register_load_state_dict_pre_hook(on_load)  # type: ignore[no-untyped-call]
            for each in inventory.model.modules()
            if not isinstance(each, jit.ScriptModule)  # It takes no hooks.
        ]

    def close(self) -> None:
        for hook in self._hooks:
            hook.remove()

    @property
    def drops_step(self) -> bool:
        return self.change >= Change.LOAD

    def note(self, change: Change, name: str = "") -> None:
        """Loaded weights go on differing from the copy until the step's end, which is no write."""
        if change > self.change and (self.change, change) != (Change.LOAD, Change.WRITE):
            self.change, self._name = change, name

    def expect_load(self) -> None:
        self.is_loading = True
        self.readings.catch_up()

    def look(self) -> None:
        """Comes before each step and each block, and judges what has happened since the last."""
        is_load, self.is_loading = self.is_loading, False
        is_exact = is_load or not (self._is_ahead or self._is_in_block)
        meaning = Change.LOAD if is_load or not self._steps else Change.WRITE
        if is_exact:
            self._compare(is_load, meaning)
        before = self._gathered
        self._read_before_step()
        if self._is_in_block:
            self._find_edits(before)
        elif not is_exact:  # Between two optimizers, the copy is behind.
            if (found := self._checksums.compare()) is not None:
                self._judge(found, self._checksums.tensors, Change.WRITE)
            self._compare_sample(before, Change.WRITE)
        elif self._memory.has_replicas:  # This rank's copy lacks their shares.
            self._compare_sample(before, meaning)

    def after_step(self, trained: list[int]) -> None:
        """`trained` are the indexes of the parameters that had a gradient."""
        self._is_ahead = True
        self._trained.update(self.parameters[index] for index in trained)
        self._writes = self._count_writes()
        self._checksums.forget()
        self._read_after_step()

    def expect_optimizer(self) -> None:
        """Comes after an optimizer's step that leaves the site's step open."""
        # Those two are a stack's or autograd's steps, of which there may be one for each tensor.
        has_masters = any(each.copy is not None for each in self.parameters)
        if not (self._is_in_block or has_masters or torch._C._current_graph_task_id() != -1):
            self._checksums.take()

    def after_writing(self) -> None:
        self._checksums.renew()
        super().after_writing()

    def begin_block(self) -> None:
        """Comes after a look. Until the step's end, whatever the loop writes is a part of it."""
        self._is_in_block, self._writes = True, self._count_writes()
        self._checksums.forget()

    def end_block(self) -> None:
        """Comes before the end of the block's step, if that is still open."""
        if self._is_in_block:
            self.look()
            self._is_in_block = False
            edited, self._edited_in_block = self._edited_in_block, set()
            if self._is_ahead:
                self.measure(edited)
            else:
                self.undo_writes()

    def forget_block(self) -> None:
        """For one that ends inside an optimizer's step, or that an error has cut short."""
        self._is_in_block = False

    def after_edit(self) -> None:
        """Comes after an `editing` block. Before it came a look."""
        self.is_loading = False
        self.measure(self.parameters)
        self.after_writing()

    def undo_writes(self) -> None:
        """For a step that has trained nothing. A clamp may have followed it all the same."""
        self._is_ahead = False
        self._checksums.forget()
        if not (self.drops_step or self.is_loading):
            found = self._memory.compare(self._declared, self._tables, puts_back=Found.WRITE)
            self.readings.read(found, self._use_undone)
            self.after_writing()

    def after_keeping(self) -> None:
        """The copy has taken in all that was written, or the model has got the copy back."""
        self._keeps += 1
        self._is_ahead, self.is_suspect = False, None
        self._checksums.forget()

    def begin_step(self, may_read_late: bool) -> None:
        """Comes last in a site's step."""
        self._steps += 1
        self._is_in_block = False
        self.readings.begin_step(may_read_late and self._steps >= STEPS_READ_AT_ONCE)

    def measure(self, edited: Collection[ModelTensor]) -> None:
        """Hubs must allow for a declared edit, so its size can't wait for a later step."""
        if edited:
            self.readings.catch_up()
            self._edit_norm += self._memory.distance({*edited})

    def take_edit_norm(self) -> float:
        """The sum of the norms of the declared edits since the last call, in this rank's share."""
        norm, self._edit_norm = self._edit_norm, 0.0
        return norm

    def settle(self, agreed: Change) -> None:
        """Takes what the ranks have agreed on, and raises if the loop can't have what it asked."""
        name = repr(self._name) if self.change == agreed else ""
        if agreed >= Change.WRITE:
            raise _write_error(name, is_late=agreed == Change.LATE_WRITE)
        if agreed == Change.LOAD and self.run_is_new and not self._steps:
            raise HeadwaterError(
                f"{name or ON_ANOTHER_RANK} was loaded after joining, but this new run already has "
                "other weights as its version 0. Load or initialize the weights before joining, "
                f"and start a new run. {_cures(name)}"
            )
        if agreed == Change.LOAD:
            say(
                logging.WARNING,
                f"{name or ON_ANOTHER_RANK} was replaced outside an optimizer step. A load is not "
                "work, so this site goes on from the run's weights",
            )
        if self.change <= agreed:  # What a device has shown since the vote waits for the next.
            self.change = Change.NONE

    def explain_late_write(self) -> None:
        """At the end. The hub's refusal will speak only of values that aren't finite."""
        if self.change == Change.LATE_WRITE:
            say(logging.ERROR, str(_write_error(repr(self._name), is_late=True)))

    def check_steps_were_seen(self) -> None:
        """At the end, after a look."""
        if self.drops_step and not self._steps and not 0 < self._loads <= MOST_LOADS_WITH_NO_STEP:
            raise HeadwaterError(
                f"{self._name!r} changed, but no torch optimizer made a step with it, so nothing "
                "was sent; join with the model that optimizer.step() trains"
            )

    def _on_load(
        self, module: nn.Module, state: dict[str, object], prefix: str, *_: object
    ) -> None:
        """A load of what no optimizer trains, such as a target network, is a plain write."""
        buffers = {prefix + name for name, _ in module.named_buffers(remove_duplicate=False)}
        if state.keys() - buffers:  # SAM may load buffers while the weights are away.
            self._loads += module is self._inventory.model
            trained = self._trained or self.parameters
            found = map(self._inventory.find, module.parameters())  # None for a stack's stand-in.
            if not self.is_loading and any(each is None or each in trained for each in found):
                self.expect_load()

    def _compare(self, is_load: bool, meaning: Change) -> None:
        declared = self._declared
        # The other parameters tell a load from an edit. With none, a likely load is taken for one.
        is_likely = is_load or not (self._steps or self.run_is_new)
        if is_likely and declared.issuperset(self._trained or self.parameters):
            declared = set()
        if is_load:
            found = self._memory.compare(declared, self._tables, puts_back=Found.SAME)
            found[0] = (found[0] > Found.SAME) * Found.WRITE
        else:  # Only a host that waits can tell whether there is anything to put back.
            puts_back = Found.WRITE if self.readings.is_late else Found.ROUNDING
            found = self._memory.compare(declared, self._tables, puts_back)
        self._judge(found, self._memory.tensors, meaning)
        self.measure(declared | self._tables)

    def _compare_sample(self, before: torch.Tensor, meaning: Change) -> None:
        if len(before):
            margins = self._margins * before.abs().clamp(min=USUAL_WEIGHT)
            is_far = self._differs_from(before) & ~((self._gathered - before).abs() < margins)
            index = torch.where(is_far, self._watched, -1).max()
            self._judge(
                torch.stack([(index >= 0) * Found.WRITE, index.long()]), self.parameters, meaning
            )

    def _judge(self, found: torch.Tensor, tensors: list[ModelTensor], meaning: Change) -> None:
        """`found` is as from `Memory.compare`, with an index into `tensors`."""
        keeps = self._keeps

        def use(values: Values) -> None:
            kind, index = map(int, values)
            if kind == Found.WRITE:
                is_late = keeps < self._keeps
                self.note(Change.LATE_WRITE if is_late else meaning, tensors[index].name)
                self.readings.is_late = False
            elif kind == Found.ROUNDING:
                self._note_undone(tensors[index].name, "between steps, by no more than rounding")

        if self.readings.is_late:
            is_write = found[0] == Found.WRITE
            self.is_suspect = is_write if self.is_suspect is None else self.is_suspect | is_write
        self.readings.read(found, use)

    def _use_undone(self, values: Values) -> None:
        kind, index = map(int, values)
        if kind:
            why = "in a training block in which no optimizer trained"
            self._note_undone(self._memory.tensors[index].name, why)

    def _note_undone(self, name: str, why: str) -> None:
        self.note(Change.OWN_SHARE)
        if why not in self._warned:
            self._warned.add(why)
            say(
                logging.WARNING,
                f"{name!r} was changed {why}, and such changes are undone. To keep one, make it "
                "under `with site.editing():`, or name the parameter in edits=",
            )

    def _find_edits(self, before: torch.Tensor) -> None:
        """They show in torch's counts of writes, or through `.data` in a sample."""
        earlier, self._writes = self._writes, self._count_writes()
        counts = zip(self.parameters, earlier, self._writes, strict=True)
        self._edited_in_block.update(each for each, old, new in counts if old != new)

        def use(differs: Values) -> None:
            indexes = np.unique(self._owners[differs > 0]).astype(int)
            self._edited_in_block.update(self.parameters[index] for index in indexes)

        self.readings.read(self._differs_from(before), use)

    def _differs_from(self, before: torch.Tensor) -> torch.Tensor:
        return (self._gathered != before) & ~(self._gathered.isnan() & before.isnan())

    def _count_writes(self) -> list[int]:
        return [each.found._version for each in self.parameters]


def _cures(name: str) -> str:
    return (
        "If the change is weight decay, leave it to the optimizer's weight_decay. Or make it and "
        "the optimizer's step in one `with site.training():` block, and also give headwater.join "
        "decay=lambda group, parameter: ..., which returns the share that your loop and the "
        "optimizer together take in a step. Without decay=, hubs make it act several times. "
        "If it is another part of training, as a clamp or a mask is, make it in that block, or "
        f"under `with site.editing():`, or pass edits=[{name or 'its name'}] to headwater.join"
    )


def _write_error(name: str, is_late: bool) -> HeadwaterError:
    fate = "it is undone"
    if is_late:
        fate = "the steps since this site's last update are dropped, and their samples come again"
    return HeadwaterError(
        f"{name or ON_ANOTHER_RANK} was changed outside an optimizer step, so {fate}. "
        f"{_cures(name)}. If no optimizer trains it, as in a target network, pass "
        f"buffers=[{name or 'its name'}] in a new run. If it is a load, use load_state_dict"
    )


def _renormalized(inventory: Inventory) -> set[ModelTensor | None]:
    """The forward pass of such a table scales down the rows that it reads."""
    tables = (x for x in inventory.model.modules() if isinstance(x, nn.Embedding | nn.EmbeddingBag))
    return {inventory.find(each.weight) for each in tables if each.max_norm is not None}


class Hook:
    """A hook on a module that doesn't tie the module's copies to the site."""

    def __init__(self, call: Callable[..., None]) -> None:
        self._call = call

    def __call__(self, *given: object) -> None:
        self._call(*given)

    def __reduce__(self) -> tuple[object, ...]:
        """A copy or a pickle of the model gets a built-in that ignores its arguments."""
        return getattr, (None, "__init__")
