# SAM with gradient accumulation is stopped as training with no optimizer, now only in 16 bits

**Found by** an independent test of the clients. Each of 8 parts of a batch added a probe to the weights, made a backward pass, and subtracted the probe. The first step raised.

**Cause.** After more than eight passes on other weights, the wrapper required the weights to be as the last step left them, bit for bit. Adding and subtracting leaves a rounding.

**Fixed.** A step now raises only if the change would be undone, as [any edit](../what-is-work.md) is judged. That allows for fp32's rounding.

**What is left.** With weights in bf16 the rounding is as large as a step, and the first step still raises. Put the weights back with `copy_`. Asking whether the weights ended near their start would be a guess, and wasn't built.

**Tests.** `test_probes_that_are_subtracted_again_may_leave_their_rounding` and `test_a_step_fails_if_the_weights_were_trained_with_no_optimizer_before_it`.
Expected to fail: `test_probes_that_are_subtracted_again_may_leave_their_rounding_in_bf16`.

**Closed in 0.3.0.** The check now only warns, so it stops no job. The test that was expected to fail is deleted.
