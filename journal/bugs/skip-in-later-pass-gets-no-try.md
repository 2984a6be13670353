# A batch got no second try if it had been given back in an earlier pass

**Found by** an independent test of how the run hands out data.

**How it showed.** A sample was given back once in each of two passes. Both were done, and the model held it once.

**Cause.** The site kept indices for good.

**Fix.** The library counts tries by place, and forgets a place when its work is applied.

**Test.** `test_a_batch_gets_its_second_try_in_every_pass`.
