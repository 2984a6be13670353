# One site's wrong weight decay ruined the model

**Found by** an independent test of weighing. With a `weight_decay` of 100 in place of 0.1 at one site of three, the versions' error went from 0.0016 to 0.67.

**Cause.** A site takes its decay out of the update, and reports it. Sizes counted only the update.

**Fix.** A size includes the reported decay times the weights' size, for the limit and for `status`. 303 of 304 updates are now limited, and the error is 0.004.

**Test.** `test_a_wrong_weight_decay_is_limited`.

**Cost.** None. As with a rate, a decay that leaves the steps within 5 times the peers' is not limited.
