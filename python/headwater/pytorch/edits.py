"""Tells training from loading, by what happens to the weights between optimizer steps.

A loop may edit its weights there, as by clamping them, and that is work. It may also replace them
with a checkpoint or an average, and that isn't. `load_state_dict` says so itself, but
`.data.copy_` fires no hook. So any change that is larger than a step is undone, and what follows
shows what it was: one that comes back at every step is work, and one of the whole model is a load.
The rest, such as pruning, would be lost or blown up on its way through the hubs, so it is an error.
"""

import enum
import logging
from collections.abc import Callable
from dataclasses import dataclass

import numpy as np
from torch import jit, nn

from headwater.errors import HeadwaterError
from headwater.events import say
from headwater.pytorch.samples import Flags, Sampler, Values, differ
from headwater.pytorch.tensors import ModelTensor

# A clamp takes back at most what the step and the merge before it did.
TIMES_USUAL = 1.5
TIMES_HABIT = 30  # An edit that comes at every step may vary this much in a single tensor.
ROUNDING = 1e-6  # Of the weights. Adding a change and subtracting it again leaves this much.
FADING = 0.9  # Of the usual size, at each step.
FEWEST_PLACES = 8
FEWEST_PRUNED = 4
MOST_DROPPED_STEPS = 2  # After these, a change that keeps coming back is work.
MOST_WAITED_STEPS = 8
MOST_UNEXPLAINED_LOADS = 2
MOST_LOADS_WITH_NO_STEP = 8


class Change(enum.IntEnum):
    """A change that is undone. The ranks of a site go by the highest that any of them saw."""

    NONE = 0
    PART = 1
    WHOLE = 2
    LOAD = 3  # By load_state_dict.


class Echo(enum.IntEnum):
    """Whether the loop has made the change again that was undone last. The highest counts."""

    GONE = 0
    NOT_YET = 1  # Its optimizer sat this step out.
    BACK = 2


@dataclass
class _Undone:
    change: Change
    name: str
    sizes: Values  # For each tensor.
    is_first: bool  # It came before the site's first step.
    had_a_step: bool
    dropped: int = 0
    waited: int = 0


@dataclass
class _Step:
    """What one site step has shown, for each tensor. `moved` is for each place of the sample."""

    moved: Flags
    stepped: Flags
    edited: Flags
    undone: Values
    change: Change = Change.NONE
    is_back: bool = False


class Edits:
    def __init__(self, model: nn.Module, parameters: list[ModelTensor]) -> None:
        self.parameters = parameters
        self.sampler = Sampler()
        self.latest = self.before_step = self._take()
        self.usual = np.zeros(len(parameters))  # How far each tensor's sample moves in a step.
        self._merged = np.zeros(len(parameters))
        self._trained = np.zeros(len(parameters), bool)
        self._moving = np.zeros(len(self.latest), bool)  # The places that steps have changed.
        self._last, self._now = self._new_step(), self._new_step()
        self._before_load: Values | None = None
        self._undone: _Undone | None = None
        self._steps = self._loads = self._unexplained = 0
        hook = Hook(lambda module, *_: self._note_load(module is model))
        self._hooks = [
            each.register_load_state_dict_pre_hook(hook)  # type: ignore[no-untyped-call]
            for each in model.modules()
            if not isinstance(each, jit.ScriptModule)  # It takes no hooks.
        ]

    def close(self) -> None:
        for hook in self._hooks:
            hook.remove()

    @property
    def change(self) -> Change:
        """What the step that is under way began from."""
        return self._now.change

    @property
    def echo(self) -> Echo:
        if self._now.is_back:
            return Echo.BACK
        undone = self._undone
        if undone and undone.had_a_step and not self._now.stepped[undone.sizes > 0].any():
            return Echo.NOT_YET
        return Echo.GONE

    def are_as_left(self) -> bool:
        """Whether the weights are as the last step left them."""
        return not self.change and not differ(self._take(), self.latest).any()

    def look(self) -> None:
        """Comes before each optimizer step, and judges what happened since the last."""
        now = self.before_step = self._take()
        before_load, self._before_load = self._before_load, None
        if differ(now, self.latest).any():
            size = self.sampler.distances(now, self.latest)
            size[np.isnan(size)] = np.inf
            change, large = self._judge(now, size, before_load)
            if change > self._now.change:
                self._now.change, self._now.undone = change, np.where(large, size, 0)
            elif not change:
                self._now.edited |= size > 0
                self._learn(size)
        self.latest = now

    def after_step(self, trained: list[int]) -> None:
        """`trained` are the indexes of the parameters that had a gradient."""
        self.latest = self._take()
        self._now.stepped[trained] = True
        if not self.change:
            self._trained[trained] = True
            self._now.moved |= differ(self.latest, self.before_step)
            self._moving |= self._now.moved
            self.usual[trained] *= FADING
            self._learn(self.sampler.distances(self.latest, self.before_step))

    def after_writing(self) -> None:
        """The library has changed the weights."""
        before, self.latest = self.latest, self._take()
        self._merged = np.nan_to_num(self.sampler.distances(self.latest, before), posinf=0)

    def end_step(self, change: Change, echo: Echo, run_is_new: bool) -> bool:
        """Takes what the ranks have agreed on, and returns whether the step counts.

        It raises if the loop can't have what it asked for.
        """
        step, self._now = self._now, self._new_step()
        if undone := self._undone:
            undone.waited += echo is Echo.NOT_YET
            if echo is Echo.GONE or undone.waited > MOST_WAITED_STEPS:
                self._undone = None
                self._settle(undone, run_is_new)
            elif echo is Echo.BACK and not change:
                self._undone = None
        if not change:
            if self._undone:  # The weights stay as they are until the edit has had its turn.
                return False
            step.edited |= self._last.edited & self._trained & ~step.stepped
            self._last = step
            self._steps += 1
            return True
        had_a_step = bool(step.stepped[step.undone > 0].any())
        undone = _Undone(change, self._name_in(step), step.undone, self._steps == 0, had_a_step)
        if change is Change.LOAD:
            self._settle(undone, run_is_new)
        else:
            self._undone = self._undone or undone
            self._undone.dropped += 1
        return False

    def check_steps_were_seen(self) -> None:
        """One load with no step after it is a restart that had nothing left to do."""
        is_training = self.change is not Change.LOAD or self._loads > MOST_LOADS_WITH_NO_STEP
        if self._steps == 0 and self.change and is_training:
            raise HeadwaterError(
                f"{self._name_in(self._now)!r} changed, but no torch optimizer made a step with "
                "it, so nothing was sent; join with the model that optimizer.step() trains"
            )

    def _note_load(self, is_whole: bool) -> None:
        self._loads += is_whole
        if self._before_load is None:
            self._before_load = self._take()

    def _judge(self, now: Values, size: Values, before_load: Values | None) -> tuple[Change, Flags]:
        """What kind of change this is, and which tensors show it."""
        sums = self.sampler.sums
        # Only a load of trained tensors is one of a checkpoint. A target network's is an edit.
        trained = self._trained | (not self._trained.any())
        if before_load is not None:
            loaded = trained & (size > 0) & (sums(differ(now, before_load)) > 0)
            if loaded.any():
                return Change.LOAD, loaded
        if undone := self._undone:
            # The weights were put back, so the same edit of them has about the same size again.
            is_back = (size >= undone.sizes / 4)[undone.sizes > 0]
            self._now.is_back |= bool(is_back.size and is_back.mean() >= 0.75)
            if undone.dropped >= MOST_DROPPED_STEPS and (self._now.is_back or not is_back.size):
                return Change.NONE, size > 0

        changed, habit = differ(now, self.latest), self._last.edited
        rounding = ROUNDING * np.nan_to_num(np.sqrt(sums(now * now)), posinf=0)
        usual = self.usual + habit * self._merged
        large = size > TIMES_USUAL * usual + rounding
        if 2 * (large & trained).sum() <= max(trained.sum(), 2):
            most = 2 * sums(changed) >= sums(np.ones_like(now))
            # Rows with no gradient, and values that bf16 holds still, are the same in a checkpoint.
            moving = np.maximum(sums(self._moving), FEWEST_PLACES)
            most |= 2 * sums(changed & self._moving) >= moving
            large &= most | (sums(changed & (now == 0)) >= FEWEST_PRUNED)
            if not large[trained].all():
                large &= ~habit | (size > TIMES_HABIT * usual)
        if not large.any():
            return Change.NONE, large
        # No checkpoint has the values that the last step has only just made.
        is_spared = sums(self._last.moved & ~changed) >= FEWEST_PLACES
        is_spared &= sums(changed & (now != 0)) == 0
        is_part = is_spared.any() or not large[trained].any()
        return Change.PART if is_part else Change.WHOLE, large

    def _settle(self, undone: _Undone, run_is_new: bool) -> None:
        """The change stays undone."""
        name = undone.name
        if undone.is_first and run_is_new:
            raise HeadwaterError(
                f"{name!r} was loaded after headwater.join, but this new run already has other "
                "weights as its version 0. Load the weights before joining, and start a new run"
            )
        if undone.change is Change.PART and not undone.is_first:
            raise HeadwaterError(
                f"{name!r} was changed outside an optimizer step, by more than the run can take. "
                "Prune or reset a layer before headwater.join, in a new run, or repeat the edit "
                "after every step. If no optimizer trains it, as in a target network, pass "
                f"buffers=[{name!r}], or its module's name, in a new run. If it is a load, use "
                "load_state_dict"
            )
        self._unexplained += undone.change is Change.WHOLE and not undone.is_first
        if self._unexplained > MOST_UNEXPLAINED_LOADS:
            raise HeadwaterError(
                f"the loop keeps replacing {name!r} between steps, which is undone like a load. "
                "If it is part of training, do it after every step. If it is a load, use "
                "load_state_dict"
            )
        say(
            logging.WARNING,
            f"{name!r} was replaced outside an optimizer step. A load is not work, so this site "
            "goes on from the run's weights",
        )

    def _name_in(self, step: _Step) -> str:
        found = np.flatnonzero(step.undone)
        return self.parameters[found[0]].name if found.size else "a parameter on another rank"

    def _new_step(self) -> _Step:
        moved, none = np.zeros_like(self._moving), np.zeros_like(self._trained)
        return _Step(moved, stepped=none, edited=none.copy(), undone=np.zeros_like(self.usual))

    def _learn(self, size: Values) -> None:
        self.usual = np.maximum(self.usual, np.nan_to_num(size, posinf=0))

    def _take(self) -> Values:
        return self.sampler.take([parameter.found for parameter in self.parameters])


class Hook:
    """A hook on a module that doesn't tie the module's copies to the site."""

    def __init__(self, call: Callable[..., None]) -> None:
        self._call = call

    def __call__(self, *given: object) -> None:
        self._call(*given)

    def __reduce__(self) -> tuple[object, ...]:
        """A copy or a pickle of the model gets a built-in that ignores its arguments.

        It must return None, or it would replace a forward pass's inputs. None.__init__ does.
        """
        return getattr, (None, "__init__")
