# A step that `GradScaler` skipped was counted (partly open)

**Found by** an independent test of training code.

**How it showed.** With a fused optimizer, three steps of 10 tokens of which one overflowed were booked as 30 tokens.

**Cause.** The scaler calls a fused optimizer anyway, with a flag that makes it do nothing, so the hooks ran.

**Fix.** A step with that flag set doesn't concern the site, if it has one optimizer. With two, a skip looked like sitting out, and 60 steps were booked as 66, so there it is counted as before.

**Tests.** `test_a_step_that_the_scaler_skips_is_not_counted[True]`. `test_a_step_that_both_fused_optimizers_skip_is_not_counted` is expected to fail.

**Cost.** With a scaler and a fused optimizer, each step waits for the GPU, as it does with any other optimizer. That wasn't measured.
