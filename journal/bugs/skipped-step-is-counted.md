# A step that `GradScaler` skipped was counted

**Found by** an independent test of training code.

**How it showed.** With a fused optimizer, three steps of 10 tokens of which one overflowed were booked as 30 tokens.

**Cause.** The scaler calls a fused optimizer anyway, with a flag that makes it do nothing, so the hooks ran.

**Fix.** A skipped optimizer takes its turn like any other, but reports no decay. The ranks' vote says whether any optimizer of any rank has trained, and only then does the site's step count.

**What failed.** Ignoring a skipped optimizer looked like sitting out beside a second one, and 60 steps were booked as 66. It also kept a rank that overflowed alone from the vote.

**Tests.** `test_a_step_that_the_scaler_skips_is_not_counted[True]`, `test_a_step_that_both_fused_optimizers_skip_is_not_counted` and `test_a_step_in_which_one_of_two_fused_optimizers_skips_counts_once`.

**Cost.** With a scaler and a fused optimizer, each step waits for the GPU, as it does with any other optimizer. That wasn't measured.
