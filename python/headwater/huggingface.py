"""Joins a Hugging Face Trainer to a run."""

from typing import Any

from transformers import TrainerCallback, TrainerControl, TrainerState, TrainingArguments
from transformers.trainer_callback import ExportableState

from headwater.pytorch import TorchSite, join


class HeadwaterCallback(TrainerCallback, ExportableState):
    """Joins when training begins, and leaves when it ends.

    A late site moves its scheduler to the run's step, and stops when that reaches `max_steps`.
    Checkpoints carry the newest version seen. `options` are those of `headwater.join`; by default
    a step is weighted by its samples.
    """

    def __init__(self, hub: str | None = None, durable_within_s: float = 0, **options: Any) -> None:
        self.site: TorchSite | None = None
        self._hub = hub
        self._durable_within_s = durable_within_s
        self._options = options
        self._steps_ahead = 0  # Of the run over the Trainer's own count.

    def on_train_begin(
        self, args: TrainingArguments, state: TrainerState, control: TrainerControl, **given: Any
    ) -> None:
        callbacks: Any = state.stateful_callbacks or {}
        saved = callbacks.get(type(self).__name__, {})
        samples = args.train_batch_size * args.gradient_accumulation_steps * args.world_size
        options = {"tokens_per_step": samples, "state": saved.get("site"), **self._options}
        scheduler = getattr(given["lr_scheduler"], "scheduler", given["lr_scheduler"])
        self.site = join(given["model"], given["optimizer"], self._hub, **options)
        self._steps_ahead = max(0, self.site.catch_up(scheduler) - state.global_step)

    def on_step_end(
        self, args: TrainingArguments, state: TrainerState, control: TrainerControl, **given: Any
    ) -> None:
        if state.global_step + self._steps_ahead >= state.max_steps:
            control.should_training_stop = True

    def on_train_end(
        self, args: TrainingArguments, state: TrainerState, control: TrainerControl, **given: Any
    ) -> None:
        if self.site:
            self.site.leave(self._durable_within_s)

    def state(self) -> dict[str, Any]:
        """What the Trainer saves of this callback, and builds one from if it is told to."""
        arguments = {"hub": self._hub, "durable_within_s": self._durable_within_s, **self._options}
        plain = {
            key: each for key, each in arguments.items() if isinstance(each, str | int | float)
        }
        return {"args": plain, "attributes": {}, "site": self.site and self.site.state_dict()}
