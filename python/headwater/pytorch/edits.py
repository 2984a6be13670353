"""Tells training from loading, by what happens to the weights between optimizer steps.

A loop may edit its weights there, as by clamping them, and that is work. It may also replace them
with a checkpoint or an average, and that isn't. `load_state_dict` says so itself, but
`.data.copy_` fires no hook. So an edit also counts as a load if it is larger than a step and
changes most trained tensors or most of one, unless it comes back at every step.
"""

import logging
from collections.abc import Callable

import numpy as np
from torch import nn

from headwater.errors import HeadwaterError
from headwater.events import say
from headwater.pytorch.samples import Flags, Sampler, Values, differ
from headwater.pytorch.tensors import ModelTensor

# A clamp takes back at most what the step and the merge before it did.
TIMES_USUAL = 1.5
ROUNDING = 1e-6  # Of the weights. Adding a change and subtracting it again leaves this much.
FADING = 0.9  # Of the usual size, at each step.
FEWEST_PLACES = 8
HABIT_STEPS = 3
MOST_UNEXPLAINED_LOADS = 2


class Edits:
    def __init__(self, model: nn.Module, parameters: list[ModelTensor]) -> None:
        self.parameters = parameters
        self.sampler = Sampler()
        self.latest = self.before_step = self._take()
        self.usual = np.zeros(len(parameters))  # How far each tensor's sample moves in a step.
        self._merged = np.zeros(len(parameters))
        self._edited = np.zeros(len(parameters), bool)  # In the site's last step, and in this.
        self._edited_now = np.zeros(len(parameters), bool)
        self._trained = np.zeros(len(parameters), bool)
        self._moving = np.zeros(len(self.latest), bool)  # The places that steps have changed.
        self._before_load: Values | None = None
        self._replaced: str | None = None  # A tensor that was replaced during this site step.
        self._announced = False  # By load_state_dict.
        self._streak = 0  # Of steps that were dropped, for changes of `_suspect`.
        self._suspect = ""
        self._unexplained = 0
        self._steps = 0
        hook = Hook(lambda *_: self.note_load())
        self._hooks = [
            each.register_load_state_dict_pre_hook(hook)  # type: ignore[no-untyped-call]
            for each in model.modules()
        ]

    def close(self) -> None:
        for hook in self._hooks:
            hook.remove()

    @property
    def loaded(self) -> bool:
        """Whether the step that is under way began from loaded weights."""
        return self._replaced is not None

    def note_load(self) -> None:
        if self._before_load is None:
            self._before_load = self._take()

    def look(self) -> None:
        """Comes before each optimizer step, and judges what happened since the last."""
        now = self.before_step = self._take()
        before_load, self._before_load = self._before_load, None
        size = self.sampler.distances(now, self.latest)
        # Some rule of the loop's moves a tensor that no optimizer trains, as in a target network.
        judged = self._trained | (self._steps == 0)
        replaced = np.zeros_like(judged)
        if before_load is not None and differ(now, before_load).any():
            replaced = (size != 0) & (judged | ~judged.any())
            self._announced |= bool(replaced.any())
        elif size.any() and self._streak < HABIT_STEPS - 1:
            replaced = self._look_like_a_load(now, size, judged)
        if replaced.any():
            self._replaced = self.parameters[replaced.argmax()].name
        else:
            self._edited_now |= size > 0
            self._learn(size)
        self.latest = now

    def _look_like_a_load(self, now: Values, size: Values, judged: Flags) -> Flags:
        limit = TIMES_USUAL * (self.usual + self._edited * self._merged)
        limit += ROUNDING * np.nan_to_num(self.sampler.distances(now, np.zeros_like(now)))
        large = judged & ~(size <= limit)
        if 2 * large.sum() > max(judged.sum(), 2):
            return large
        sums, changed = self.sampler.sums, differ(now, self.latest)
        most = 2 * sums(changed) >= sums(np.ones_like(now))
        # Rows with no gradient, and values that bf16 holds still, are the same in a checkpoint.
        most |= 2 * sums(changed & self._moving) >= np.maximum(sums(self._moving), FEWEST_PLACES)
        return large & most

    def after_step(self, trained: list[int]) -> None:
        """`trained` are the indexes of the parameters that had a gradient."""
        self.latest = self._take()
        if not self.loaded:
            self._trained[trained] = True
            self._moving |= differ(self.latest, self.before_step)
            self.usual[trained] *= FADING
            self._learn(self.sampler.distances(self.latest, self.before_step))

    def after_writing(self) -> None:
        """The library has changed the weights."""
        before, self.latest = self.latest, self._take()
        self._merged = np.nan_to_num(self.sampler.distances(self.latest, before), posinf=0)

    def end_step(self, dropped: bool, run_is_new: bool) -> None:
        """Raises if the loop can't have what it asked for by loading."""
        name, self._replaced = self._replaced or "a parameter on another rank", None
        announced, self._announced = self._announced, False
        self._edited, self._edited_now = self._edited_now, np.zeros_like(self._edited)
        if dropped and not announced:
            self._streak += 1  # The next steps will show whether it is a habit.
            self._suspect = name
            return
        streak, self._streak = self._streak, 0
        if dropped:
            self._on_load(name, run_is_new)
        elif 0 < streak < HABIT_STEPS - 1 or (streak and not self._edited.any()):
            self._on_load(self._suspect, run_is_new)
            self._unexplained += self._steps > 0
            if self._unexplained > MOST_UNEXPLAINED_LOADS:
                raise HeadwaterError(
                    f"the loop keeps replacing {self._suspect!r} between steps, which is undone "
                    "like a load. If it is part of training, do it after every step. If it is a "
                    "load, use load_state_dict"
                )
        self._steps += not dropped

    def check_steps_were_seen(self) -> None:
        if self._steps == 0 and self.loaded and not self._announced:
            raise HeadwaterError(
                f"{self._replaced!r} changed, but no torch optimizer made a step with it, so "
                "nothing was sent; train through optimizer.step()"
            )

    def _on_load(self, name: str, run_is_new: bool) -> None:
        if run_is_new and self._steps == 0:
            raise HeadwaterError(
                f"{name!r} was loaded after headwater.join, but this new run already has other "
                "weights as its version 0. Load the weights before joining, and start a new run"
            )
        say(
            logging.WARNING,
            f"{name!r} was replaced outside an optimizer step. A load is not work, so this site "
            "goes on from the run's weights",
        )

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
