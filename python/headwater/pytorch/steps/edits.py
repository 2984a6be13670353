"""Shows the library what happens to the weights between optimizer steps.

`load_state_dict` announces a load, but `.data.copy_` fires no hook. src/client/site/edits.h tells
such a load from an edit that is a part of training.

On a device, a loop that has left its weights alone for a while is trusted: its samples are judged
a step late, so it never waits for them. If it does change them, the device itself holds up that
step's seal and merge. journal/device.md has the reasons.
"""

import logging
from collections.abc import Callable, Iterable
from functools import partial

import torch
from torch import jit, nn

from headwater import _native
from headwater.events import say
from headwater.pytorch.devices.readings import Readings, Use
from headwater.pytorch.model.sampled import (
    Sampler,
    Values,
    as_values,
    differ,
    mean_square_between,
    sum_of_bits,
)
from headwater.pytorch.model.tensors import ModelTensor

# The steps with no change before them that earn trust. Each breach multiplies their number by this.
TRUST_AFTER_STEPS = 8

# Numbers of the library's. The ranks of a site go by the highest that any of them has.
Change = int
Echo = int


class Edits:
    def __init__(
        self,
        model: nn.Module,
        parameters: list[ModelTensor],
        differs_from_copy: Callable[[ModelTensor], bool],
    ) -> None:
        self.parameters = parameters
        self._differs_from_copy = differs_from_copy
        self._ahead_of_copy: set[int] = set()  # Trained in a site's step that hasn't ended.
        self.sampler = Sampler()
        self.readings = Readings()
        self._gathered = self._gather()
        self.latest = self.before_step = self._take()  # As far as the readings have been used.
        self.before_join = self.latest
        self.last_step = self.latest, self.latest  # Before an optimizer's step, and after it.
        # In a trusted step, a flag on the device: the weights weren't as the last step left them.
        self.is_suspect: torch.Tensor | None = None
        self.was_trust_breached = False  # By a step that the library has taken, unjudged.
        self._clean_steps, self._trust_after = 0, TRUST_AFTER_STEPS
        self._steps = 0
        self._step_squares = 0.0
        self._has_stepped = False
        firsts = [(x.name, self.sampler.of(at, self.latest)) for at, x in enumerate(parameters)]
        self.judge = _native.Edits([(name, values.tolist()) for name, values in firsts])
        self._loads = 0
        self.is_loading = False  # From a load's hook to the next look.
        self._sums: list[int] = []  # From before a load. Until the first step, from the join.

        def note(module: nn.Module, state: dict[str, object], prefix: str, *_: object) -> None:
            buffers = {prefix + name for name, _ in module.named_buffers(remove_duplicate=False)}
            if state.keys() - buffers:  # SAM may load buffers while the weights are away.
                self._note_load(module is model)

        on_load = Hook(note)
        self._hooks = [
            each.register_load_state_dict_pre_hook(on_load)  # type: ignore[no-untyped-call]
            for each in model.modules()
            if not isinstance(each, jit.ScriptModule)  # It takes no hooks.
        ]

    def close(self) -> None:
        for hook in self._hooks:
            hook.remove()

    @property
    def change(self) -> Change:
        """Not zero if the step that is under way began from weights that must be undone."""
        return self.judge.change

    @property
    def echo(self) -> Echo:
        return self.judge.echo

    @property
    def may_drop_step(self) -> bool:
        return self.judge.may_drop_step

    def are_as_left(self) -> bool:
        """Whether the weights are as the last step left them."""
        self.readings.catch_up()
        return not self.change and not differ(self._take(), self.latest).any()

    def look(self) -> None:
        """Comes before each optimizer step, and judges what happened since the last."""
        if self.is_loading:
            self.is_loading = False
            pairs = enumerate(zip(self._sums, self._sum_bits(), strict=True))
            self._after_load(at for at, (old, new) in pairs if old != new)
        before = self._gathered
        self._read(partial(self._use_look, self._steps))
        if self.readings.is_late:
            differs = (self._gathered.view(torch.int64) != before.view(torch.int64)).any()
            self.is_suspect = differs if self.is_suspect is None else self.is_suspect | differs

    def after_step(self, trained: list[int]) -> None:
        """`trained` are the indexes of the parameters that had a gradient."""

        self._has_stepped = True
        self._ahead_of_copy.update(trained)

        def use(sample: Values) -> None:
            self.last_step = self.before_step, sample
            self._step_squares += mean_square_between(self.before_step, sample)
            self.judge.after_step(sample, trained)

        self._read(use)

    def take_step_squares(self) -> float:
        """The sum of the mean squares of the steps that were read since the last call."""
        squares, self._step_squares = self._step_squares, 0.0
        return squares

    def expect_load(self) -> None:
        """Before a restarted site's first step, a load may show in no sample and fire no hook."""
        if not self._has_stepped:
            self._note_load(is_whole=False)

    def after_writing(self) -> None:
        """The weights were changed by the library, or by an edit that the loop calls work."""
        self._read(self.judge.after_writing)
        if not self._has_stepped:
            self._sums = self._sum_bits()

    def begin_step(self, may_trust: bool) -> None:
        """Comes last in a site's step."""
        self._steps += 1
        self._ahead_of_copy.clear()
        self._clean_steps += 1
        self.is_suspect, self.was_trust_breached = None, False
        self.readings.begin_step(may_trust and self._clean_steps > self._trust_after)

    def end_step(self, change: Change, echo: Echo, run_is_new: bool) -> bool:
        """Takes what the ranks have agreed on, and returns whether the step counts.

        It raises if the loop can't have what it asked for.
        """
        if change or echo:
            self.readings.catch_up()
        if not self.readings.is_late:
            self.is_suspect = None
        counts, warning = self.judge.end_step(change, echo, run_is_new)
        self._clean_steps *= counts
        if warning:
            say(logging.WARNING, warning)
        return counts

    def check_steps_were_seen(self) -> None:
        self.judge.check_steps_were_seen(self._loads)

    def _note_load(self, is_whole: bool) -> None:
        self._loads += is_whole
        if not self.is_loading:
            self.is_loading = True
            self.readings.catch_up()
            self.judge.before_load(self._take())
            if self._has_stepped:  # A distributed checkpoint writes before the hook.
                self._sums = self._sum_bits()

    def _after_load(self, changed: Iterable[int]) -> None:
        """A load may put back the weights that the loop had changed just before it."""
        known = [at for at in changed if at not in self._ahead_of_copy]
        self.judge.after_load([at for at in known if self._differs_from_copy(self.parameters[at])])

    def _sum_bits(self) -> list[int]:
        """A load of a few rows may miss every sampled value."""
        return [sum_of_bits(parameter.found) for parameter in self.parameters]

    def _use_look(self, step: int, sample: Values) -> None:
        is_changed = differ(sample, self.latest).any()
        self.latest = self.before_step = sample
        self.judge.look(sample)
        if is_changed:
            self._clean_steps = 0
            if step < self._steps:
                self.was_trust_breached = True
                self._trust_after *= TRUST_AFTER_STEPS
            self.readings.is_late = False

    def _read(self, use: Use) -> None:
        def keep(sample: Values) -> None:
            use(sample)
            self.latest = sample

        self._gathered = self._gather()
        self.readings.read(self._gathered, keep)

    def _gather(self) -> torch.Tensor:
        return self.sampler.gather([parameter.found for parameter in self.parameters])

    def _take(self) -> Values:
        return as_values(self._gather())


class Hook:
    """A hook on a module that doesn't tie the module's copies to the site."""

    def __init__(self, call: Callable[..., None]) -> None:
        self._call = call

    def __call__(self, *given: object) -> None:
        self._call(*given)

    def __reduce__(self) -> tuple[object, ...]:
        """A copy or a pickle of the model gets a built-in that ignores its arguments."""
        return getattr, (None, "__init__")
