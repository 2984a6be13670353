# A loss scaler's first overflows failed half of a small set

**Found by** an independent test of the clients' fixes, one of which caused it. No release had it.

**How it showed.** The scale halved 10 times, with 400 samples and 64 in a step. The loop ended normally, with 192 sound samples failed.

**Cause.** Each batch got two tries, though no step had yet succeeded.

**Fix.** The skips before a site's first step use up no try.

**Test.** `test_skips_before_the_first_step_use_up_no_try`.
