# FTRL undid every merge, and wasn't refused

**Found by** an independent test of about 115 optimizers. With pytorch_optimizer's FTRL, a tenth of a change to the weights survived the next step.

**Cause.** It computes the weights from two sums. The wrapper looks only for state that is near the weights, and neither sum is.

**Fix.** An optimizer whose class, or a base of it, has a name that begins with FTRL is refused at its first step, before anything is sent.

**Considered.** Trying [a twin](harmless-copies-are-refused.md) of every optimizer would find such ones under any name. But it would run unknown code, with collectives and destructors of its own, in every job.
Watching whether steps take merges back can't tell FTRL from an honest solver that converges in one step.

**Test.** `test_an_optimizer_that_computes_the_weights_from_its_sums_is_stopped`. It cost nothing. One that does the same under another name still passes,
as `test_such_an_optimizer_is_stopped_or_keeps_merges_under_any_name` shows. That test is expected to fail.
