# `catch_up` ran a scheduler that stops counting to a rate of zero

**Found by** an independent test of the clients. With `GradualWarmupScheduler`, a lone site's rate at step 100 was 7e-18 where it should be 4.5e-4, with no word.

**Cause.** After its warm-up that class hands its steps to another scheduler, and its own `last_epoch` stands still. Each `catch_up` made all the steps that seemed to be missing once more.
The same mistake was in going back: only the inner schedulers of torch's own classes got their earlier state, so a fast site's other ones ran ahead.

**Fix.** A step that leaves the count as it was, but changes a rate or an inner scheduler's count, raises. Any scheduler that another holds as an attribute goes back with it.

**Tests.** `test_a_scheduler_that_goes_on_without_counting_is_named`, and the kinds "handed over" and "ended" of `test_skipped_and_repeated_steps_have_the_schedules_own_rates`.

**Cost.** Such a scheduler is refused when its warm-up ends, and must be replaced by `SequentialLR`.
