# A step that a loss scaler skipped counted as trained

**Found by** a reading of the manual against P9.

**How it showed.** With an optimizer that isn't fused, or under DeepSpeed or Megatron-Core, the batch of a skipped step became done with the next step.

**Cause.** Such a scaler never calls the optimizer, so no hook ran, and the batch looked like an accumulated one.

**Fix.** The site stands around `GradScaler.step` and `update`, and around the step of those two stacks' optimizers. A round in which none of the site's optimizers ran is a skip.
Loops that follow the old manual also call `give_back` then. With `per_step` that would skip the next step's batches too, so the first such call after a skip does nothing, [until the loop has another batch](give-back-after-a-dropped-step.md).

**Test.** `test_a_step_that_the_scaler_skips_gets_one_more_try` and `test_a_batch_comes_again_if_a_stacks_optimizer_skips_its_step`.

**Wrong guess.** Judging at each `scaler.step` fails with two optimizers, where one may run and the other not. So the site judges at `update`.
That too failed with a scaler for each optimizer, as an independent test showed: a batch that the other had trained came again, with no record.
Such a batch now stays with its step, or is doubted if the other optimizer has yet to come.

**Cost.** Two methods of torch's class are replaced, for the whole process.
