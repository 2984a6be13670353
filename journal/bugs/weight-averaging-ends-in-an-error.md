# A Lightning job with weight averaging ends in an error

**Found by** an independent test of the clients. With `StochasticWeightAveraging` and BatchNorm, all 200 training steps were handed in, and then `leave` raised that the last step is in no version.

**Cause.** Lightning loads the average, collects statistics with no backward pass, and makes one more optimizer step. That step is [dropped with the load](leave-confirms-a-step-dropped-with-a-load.md).

**What failed.** Excusing a dropped step in which no parameter had a gradient or moved didn't help, and was taken out. Lightning also skips `zero_grad`, so the step applies the last gradient again, and moves the weights like any other.
Excusing a step with no backward pass would also excuse a loop that sets its gradients by hand.

**How to avoid it.** Catch `RefusedError` from `leave`. The training steps are handed in by then.

**Test,** expected to fail: `test_a_dropped_step_with_no_new_gradient_is_no_loss`.

**Closed in 0.3.0 as [a contract](../contracts.md).** A loop leaves before it loads weights for good. The tests that were expected to fail are deleted.

**Open again,** since a rule in the manual is no fix. [A sound loop looks the same](../contracts.md#what-cant-be-known). Expected to fail: `test_a_dropped_step_with_no_new_gradient_is_no_loss`.

**Fixed in 0.5.0:** `SiteCallback` leaves the run before that epoch. See `test_weight_averaging_with_batch_norm_ends_well`.
