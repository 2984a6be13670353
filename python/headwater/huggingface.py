"""Joins a Hugging Face Trainer to a run."""

import dataclasses
import inspect
import logging
import math
import sys
import traceback
from collections.abc import Callable, Mapping
from contextlib import ExitStack
from functools import cache, partial, wraps
from types import FrameType
from typing import Any, Literal
from weakref import WeakKeyDictionary

import torch
import transformers
from torch.optim.lr_scheduler import ReduceLROnPlateau
from transformers import Trainer, TrainerCallback, TrainerControl, TrainerState, TrainingArguments
from transformers.trainer_callback import DefaultFlowCallback
from transformers.trainer_utils import has_length

from headwater.data import Data, Default
from headwater.errors import HeadwaterError, RefusedError
from headwater.events import say
from headwater.pytorch import TorchSite, join
from headwater.pytorch.feeding.epochs import Epochs
from headwater.pytorch.feeding.held import Watch, gradients_of
from headwater.pytorch.feeding.loaders import LeasedLoader
from headwater.pytorch.feeding.reseeding import reseed_process, reshuffle
from headwater.pytorch.model.copies import Copies
from headwater.pytorch.steps.schedules import AsBuilt
from headwater.settings import read_state

# The run's count of a finished job's steps may be a little short of its last step.
FINISHED_SHARE = 0.95
# Among a checkpoint's callbacks. Under the class's name, the Trainer would build a callback from
# what was saved, and use that in place of the user's.
STATE_KEY = "headwater"
# The Trainer's methods that the callback stands around. Some are private, and came with 5.3.
WRAPPED = (
    "training_step",
    "get_batch_samples",
    "_run_epoch",
    "_finalize_training",
    "_load_rng_state",
    "_load_optimizer_and_scheduler",
)

_as_built: WeakKeyDictionary[object, AsBuilt] = WeakKeyDictionary()  # By scheduler.


class HeadwaterCallback(TrainerCallback):
    """Joins when training begins, and leaves when it ends.

    The run hands out the training data. The site's schedule follows the run, and it ends when
    the run has made `max_steps` steps after `start_step`, or else `num_train_epochs` passes over
    the data. It reports its tokens and its loss.
    Checkpoints carry the newest version seen. `options` are those of `headwater.join`.

    Members share a data set if it has the same content. `data` describes the set in place of that,
    or is False to leave the order to the Trainer's own sampler. If it was given `passes`, the job
    also ends with the last of those. `packs` says that the collator keeps every row, though its
    batch doesn't show that.
    """

    def __init__(
        self,
        hub: str | None = None,
        durable_within_s: float = 0,
        start_step: int = 0,
        data: Data | Literal[False] | None = None,
        packs: bool = False,
        **options: Any,
    ) -> None:
        for name in (name for name in WRAPPED if not hasattr(Trainer, name)):
            raise HeadwaterError(
                f"the Trainer of transformers {transformers.__version__} has no {name}, so its "
                "job couldn't follow the run's schedule. Install transformers 5.3 or a later 5.x"
            )
        if not (data is None or data is False or isinstance(data, Data)):
            raise HeadwaterError(f"data is {data!r:.80}; give a headwater.Data, or False")
        is_endless = data and isinstance(data.passes, Default)  # Only max_steps ends the job.
        self._data = dataclasses.replace(data, passes=None) if data and is_endless else data
        self._leased: LeasedLoader | None = None
        self._epochs: Epochs | None = None
        self._copies: Copies | None = None
        self._own_start: int | None = None  # The Trainer's step, if the job makes its own epochs.
        _watch_schedulers()
        self.site: TorchSite | None = None
        self._hub, self._packs = hub, packs
        self._durable_within_s = durable_within_s
        self._start_step = start_step
        self._options = options
        self._cleanup = ExitStack()
        self._first_step = 0  # The run's, when this job first began. It picks the seeds.
        self._last_step = 0
        self._resumed_in_epoch: str | None = None  # From this checkpoint, until the first batch.
        self._batches: list[tuple[torch.Tensor, torch.Tensor | int | None]] = []  # Loss, tokens.
        self._watch, self._cleared = Watch(), 0  # So many of them have left the gradients.
        self._counts: dict[str, int | None] = {}  # Of the step, in each unit that it can count.

    def on_init_end(
        self, args: TrainingArguments, state: TrainerState, control: TrainerControl, **given: Any
    ) -> None:
        self._copies = Copies(given["model"])  # Before a checkpoint replaces these weights.

    def on_train_begin(
        self, args: TrainingArguments, state: TrainerState, control: TrainerControl, **given: Any
    ) -> None:
        self._cleanup.close()  # The Trainer may begin again without having ended.
        self._batches.clear()
        self._watch, self._cleared = Watch(), 0
        loop = _training_loop()
        self._trainer = loop.f_locals["self"]
        callbacks: Any = state.stateful_callbacks
        earlier = callbacks.pop(type(self).__name__, {})  # As release 0.1 saved it.
        saved = callbacks.get(STATE_KEY, earlier)
        built = _as_built.pop(scheduler := _unwrapped(given["lr_scheduler"]), None)
        if is_new_phase := bool(state.global_step) and self._is_new_phase(saved):
            if not built:
                raise HeadwaterError(
                    "the checkpoint has replaced this phase's learning rates, and the callback "
                    "didn't see them. Start the phase without resume_from_checkpoint"
                )
            built.put_back(scheduler)
        options = {"state": saved.get("site"), **self._options, "keep_copies": True}
        copies, self._copies = self._copies or Copies(given["model"]), None
        site = self.site = join(given["model"], given["optimizer"], self._hub, **options)
        site._will_be_left = True
        self._cleanup.callback(site.close)

        # A member that starts again with no checkpoint must not repeat its random numbers.
        self._first_step = saved.get("first_step", 0) if state.global_step else site.first_step
        seed = hash((site.seed, self._first_step))
        reseed_process(seed)
        self._last_step, self._epochs, self._own_start = state.max_steps, None, None
        if args.max_steps < 0 and self._data is False:
            self._own_start = state.global_step if is_new_phase else saved.get("own_start", 0)
        try:
            is_checked = saved and not is_new_phase  # When this job first began.
            if not (is_checked or site._rank or self._options.get("keep_copies")):
                self._check_copies(site, copies)
            if args.max_steps >= 0:  # A finished run should get no set.
                self._check_unfinished(site, state)
            self._direct_loader(site, given["train_dataloader"], seed)
            if args.max_steps < 0:
                self._check_unfinished(site, state)
        except HeadwaterError:
            self._cleanup.close()
            raise
        self._wrap("get_batch_samples", self._get_batches_until_end)
        self._wrap("training_step", self._training_step)
        self._wrap("_finalize_training", partial(self._finalize_training, loop))
        if saved.get("seed") != site.seed:
            self._wrap("_load_rng_state", lambda *_: None)  # Other members may have them too.
        if "tokens_per_step" not in self._options:
            site._recount = self._count_in_runs_unit
        self._save(state)

    def on_pre_optimizer_step(
        self, args: TrainingArguments, state: TrainerState, control: TrainerControl, **given: Any
    ) -> None:
        batches, self._batches = self._batches, []
        cleared, self._watch, self._cleared = self._cleared, Watch(), 0
        if not self.site or not batches:
            return
        if self._leased and self._watches_gradients:
            self._leased.leave_out(cleared)
        self.site.report_loss(sum(loss for loss, _ in batches))  # Each is a share of the mean.
        if not self._trainer.is_deepspeed_enabled:
            self._count([tokens for _, tokens in batches])

    def on_step_end(
        self, args: TrainingArguments, state: TrainerState, control: TrainerControl, **given: Any
    ) -> None:
        self._save(state)

    def on_train_end(
        self, args: TrainingArguments, state: TrainerState, control: TrainerControl, **given: Any
    ) -> None:
        if not self.site:
            return
        with self._cleanup:
            self._warn_of_passes(self.site, state)
            try:
                self.site.leave(self._durable_within_s)
            except RefusedError as error:
                if not self._was_outrun(self.site):
                    raise
                say(logging.WARNING, f"other sites have finished the run, and {error}")

    @property
    def _is_data_over(self) -> bool:
        return bool(self._leased and self._leased.is_over)

    @property
    def _watches_gradients(self) -> bool:
        """DeepSpeed keeps them elsewhere, and steps in the backward pass."""
        is_leased = bool(self._leased and self._leased.is_leased)
        return is_leased and not self._trainer.is_deepspeed_enabled

    def _check_copies(self, site: TorchSite, copies: Copies) -> None:
        trainer = self._trainer
        reference = getattr(trainer, "ref_model", False)
        # TRL's trainers may use the model itself: in advance, or with its adapter turned off.
        is_own = reference is None and bool(getattr(trainer.args, "beta", 0))
        copies.watch(trainer.model, site, self._cleanup, lambda: self._start_step, is_own)
        if is_own or (isinstance(reference, torch.nn.Module) and copies.are_in(reference)):
            what = "the Trainer's ref_model" + " (the model itself, as it was built)" * is_own
            copies.use(what, is_only=True)

    def _check_unfinished(self, site: TorchSite, state: TrainerState) -> None:
        step = self._follow_run(site, self._trainer.lr_scheduler)
        if self._epochs:
            is_over, longer = self._epochs.are_over, "num_train_epochs"
            found = "the run has already made this job's epochs"
        else:
            is_over = step >= self._last_step * (1 if state.global_step else FINISHED_SHARE)
            is_over, longer = is_over and self._own_start is None, "max_steps"
            found = (
                f"this job ends at the run's step {self._start_step + self._last_step}, and the "
                f"run has already made {site.first_step}"
            )
        if is_over:
            raise HeadwaterError(
                f"{found}. For a new phase with a schedule of its own, give every member "
                f"HeadwaterCallback(start_step={site.first_step}). To make the old schedule "
                f"longer, raise {longer}"
            )

    def _warn_of_passes(self, site: TorchSite, state: TrainerState) -> None:
        if site._rank or not (self._leased and self._leased.has_end):
            return
        if self._is_data_over:
            if not site._steps:
                say(logging.WARNING, "this job has made no step, since the data's passes are over")
        elif not self._epochs and self._leased.has_more and state.global_step >= state.max_steps:
            say(logging.WARNING, "max_steps has ended this job before the data's last pass")

    def _was_outrun(self, site: TorchSite) -> bool:
        """Whether others ended the run while this site was busy, as with a long evaluation."""
        has_ended = site.progress.steps - self._start_step >= FINISHED_SHARE * self._last_step
        has_ended = self._is_data_over or (has_ended and not self._epochs)
        return has_ended and any(each.is_stale for each in site.receipts[-1:])

    def _is_new_phase(self, saved: Mapping[str, Any]) -> bool:
        """A resumed Trainer has the checkpoint's rates. That is right only within one phase."""
        if "start_step" in saved:
            return bool(saved["start_step"] != self._start_step)
        notes = read_state(saved["site"])[1] if saved else ()  # As release 0.2 saved it.
        return self._start_step not in ({x.start for x in notes} or {min(self._start_step, 0)})

    def _direct_loader(self, site: TorchSite, loader: object, seed: int) -> None:
        self._cleanup.callback(setattr, self, "_leased", None)
        if self._data is not False:
            args, data = self._trainer.args, self._data
            epochs = 0 if args.max_steps >= 0 else (data and data.passes) or args.num_train_epochs
            terms = args.gradient_accumulation_steps, math.ceil(epochs), self._start_step
            self._leased = LeasedLoader(site, loader, data, self._cleanup, *terms)
            if epochs:
                self._epochs = Epochs(site, self._leased, self._trainer, epochs, self._start_step)
                self._last_step = self._epochs.steps
        if (leased := self._leased) and leased.is_leased:
            if not self._packs:
                leased.check_collator()
            self._wrap("_run_epoch", partial(self._run_leased_epoch, leased))
            self._wrap("get_batch_samples", partial(self._get_leased_batches, leased))
            self._wrap("backward", self._backward, self._trainer.accelerator)
        else:
            reshuffle(loader, seed, site._ranks.gather)
        if not has_length(loader):
            self._wrap("_run_epoch", self._run_epoch_of_stream)
            self._wrap("get_batch_samples", self._get_batches_of_stream)

    def _save(self, state: TrainerState) -> None:
        """The Trainer writes its state into each checkpoint."""
        callbacks: Any = state.stateful_callbacks
        if site := self.site:
            own = {"site": site.state_dict(), "seed": site.seed, "first_step": self._first_step}
            callbacks[STATE_KEY] = own | {"start_step": self._start_step}
            callbacks[STATE_KEY]["own_start"] = self._own_start or 0

    def _count(self, batches: list[torch.Tensor | int | None]) -> None:
        """Comes before the optimizer's step, with the tokens of each of its batches."""
        if not self.site or "tokens_per_step" in self._options:
            return
        args, rows = self._trainer.args, self._trainer._train_batch_size
        all_rows = self._trainer.get_total_train_batch_size(args)
        replicas = all_rows // (rows * args.gradient_accumulation_steps)
        self._counts = {"samples": len(batches) * rows * replicas, "steps": None}
        of_ranks = self.site._ranks.gather([int(n) for n in batches if n is not None])
        if any(of_ranks):  # The ranks of one replica have the same batches.
            self._counts["tokens"] = sum(map(sum, of_ranks)) * replicas // len(of_ranks)
        self._count_in_runs_unit(self.site)

    def _count_in_runs_unit(self, site: TorchSite) -> None:
        unit = site.progress.unit or self._options.get("unit", "tokens")
        unit = unit if unit in self._counts else "samples"
        site.tokens_per_step = self._counts.get(unit)
        if unit != "steps":
            site.unit = unit

    def _follow_run(self, site: TorchSite, scheduler: Any) -> int:
        scheduler = _unwrapped(scheduler)  # The Trainer steps it only once.
        by_metric = isinstance(scheduler, ReduceLROnPlateau) or hasattr(scheduler, "patience")
        followed = None if by_metric else scheduler
        if self._epochs:
            return self._epochs.follow(followed)
        if self._own_start is not None:
            return int(self._trainer.state.global_step - self._own_start)
        return site.catch_up(followed, start=self._start_step, end=self._last_step)

    def _wrap(self, name: str, wrapper: Callable[..., Any], holder: object = None) -> None:
        """Callbacks see no batch and no loss, and can't add an epoch."""
        holder = holder or self._trainer
        method = getattr(holder, name)
        setattr(holder, name, partial(wrapper, method))
        self._cleanup.callback(setattr, holder, name, method)

    def _get_batches_until_end(
        self, method: Callable[..., Any], *given: Any, **named: Any
    ) -> object:
        """The Trainer stops, evaluates and saves at `max_steps`, so that moves with the run."""
        assert self.site
        trainer, state = self._trainer, self._trainer.state
        left = self._last_step - self._follow_run(self.site, trainer.lr_scheduler)
        if self._epochs and self._epochs.are_whole:  # The run's count is exact, and the step isn't.
            left = max(2, left)
        state.max_steps = state.global_step + max(0, left)
        if left > 0:
            found = method(*given, **named)
            if not self._is_data_over:
                return found
            state.max_steps = state.global_step
        # The run or its data has ended. The last step is made, and gets what the last one gets.
        if state.global_step:
            DefaultFlowCallback().on_step_end(trainer.args, state, trainer.control)
            trainer.control.should_evaluate &= state.global_step % (state.eval_steps or 1) != 0
        trainer.control.should_training_stop = True
        return [], None

    def _training_step(
        self, method: Callable[..., torch.Tensor], model: Any, inputs: Any, *more: Any, **named: Any
    ) -> torch.Tensor:
        tokens = _tokens_in(inputs)
        if self._trainer.is_deepspeed_enabled and self._trainer.accelerator.sync_gradients:
            self._count([*(n for _, n in self._batches), tokens])  # It steps in the backward pass.
        self._check_gradients()
        loss = method(model, inputs, *more, **named)
        self._batches.append((loss.detach(), tokens))
        self._check_gradients()
        return loss

    def _backward(self, method: Callable[..., object], *given: Any, **named: Any) -> object:
        self._check_gradients()
        found = method(*given, **named)
        self._watch.note(gradients_of([self._trainer.model]))
        return found

    def _check_gradients(self) -> None:
        """A subclass may clear them, as after a NaN."""
        if self._watches_gradients:
            if self._watch.are_cleared(gradients := gradients_of([self._trainer.model])):
                self._cleared = len(self._batches)
            self._watch.note(gradients)

    def _finalize_training(
        self, loop: FrameType, method: Callable[..., object], *given: Any, **named: Any
    ) -> object:
        """A fast site needs more epochs than the Trainer has planned, even as it resumes."""
        trainer, known = self._trainer, loop.f_locals
        names = inspect.signature(Trainer._run_epoch).parameters.keys() - {"self", "epoch"}
        epoch = known.get("epoch", known["epochs_trained"] - 1)
        while not trainer.control.should_training_stop:
            epoch += 1
            trainer.callback_handler.on_epoch_begin(trainer.args, trainer.state, trainer.control)
            trainer._run_epoch(epoch=epoch, **{name: known[name] for name in names})
        return method(*given, **named)

    def _run_leased_epoch(
        self, leased: LeasedLoader, method: Callable[..., None], **named: Any
    ) -> None:
        """A resumed Trainer would skip its earlier batches, but the run has left those out."""
        if named["epoch"] == named["epochs_trained"] and named["steps_trained_in_current_epoch"]:
            self._resumed_in_epoch = named["resume_from_checkpoint"]
        named["steps_in_epoch"] += -named["steps_in_epoch"] % leased.together
        leased.begin_epoch()
        method(**named | {"steps_trained_in_current_epoch": 0})

    def _get_leased_batches(self, leased: LeasedLoader, *given: Any, **named: Any) -> object:
        found = leased.read_step(len(self._batches), *given, **named)
        if self._resumed_in_epoch:  # The loader has drawn a random number as it began.
            self._trainer._load_rng_state(self._resumed_in_epoch)
            self._resumed_in_epoch = None
        return found

    def _run_epoch_of_stream(
        self, method: Callable[..., None], *, epoch: int, epochs_trained: int, **named: Any
    ) -> None:
        """The Trainer would end it after `max_steps` of its own, and begin the stream again."""
        args, state = self._trainer.args, self._trainer.state
        named["num_update_steps_per_epoch"] = sys.maxsize
        if epoch == epochs_trained and not args.ignore_data_skip:
            batches = state.global_step * args.gradient_accumulation_steps
            named["steps_trained_in_current_epoch"] = batches
        method(epoch=epoch - epochs_trained, epochs_trained=0, **named)

    def _get_batches_of_stream(
        self, method: Callable[..., tuple[list[object], object]], *given: Any, **named: Any
    ) -> object:
        found = method(*given, **named)
        self._trainer.control.should_epoch_stop |= not found[0]
        return found


@cache
def _watch_schedulers() -> None:
    """No callback is called between the making of a scheduler and the load of a checkpoint. One
    that is added to a Trainer doesn't even learn of that Trainer before, so this wraps the class.
    """
    kind: Any = Trainer
    create, load = kind.create_scheduler, kind._load_optimizer_and_scheduler

    def note(trainer: Any) -> None:
        if any(isinstance(each, HeadwaterCallback) for each in trainer.callback_handler.callbacks):
            scheduler = _unwrapped(trainer.lr_scheduler)
            _as_built[scheduler] = AsBuilt(scheduler)

    @wraps(create)
    def create_scheduler(trainer: Any, *given: Any, **named: Any) -> object:
        made = create(trainer, *given, **named)
        if trainer.is_deepspeed_enabled:  # Its engine loads the checkpoint first.
            note(trainer)
        return made

    @wraps(load)
    def load_checkpoint(trainer: Any, checkpoint: str | None) -> object:
        if checkpoint and not trainer.is_deepspeed_enabled:
            note(trainer)
        return load(trainer, checkpoint)

    kind.create_scheduler, kind._load_optimizer_and_scheduler = create_scheduler, load_checkpoint


def _unwrapped(scheduler: Any) -> Any:
    return getattr(scheduler, "scheduler", scheduler)


def _training_loop() -> FrameType:
    for frame, _ in traceback.walk_stack(inspect.currentframe()):
        if isinstance(frame.f_locals.get("self"), Trainer):
            return frame
    raise HeadwaterError("HeadwaterCallback works only in a Trainer; use headwater.join")


def _tokens_in(inputs: object) -> torch.Tensor | int | None:
    if not isinstance(inputs, Mapping) or not torch.is_tensor(ids := inputs.get("input_ids")):
        return None
    mask = inputs.get("attention_mask")
    if torch.is_tensor(mask) and mask.shape == ids.shape:
        return torch.count_nonzero(mask)
    return ids.numel()
