# Slow weights from before the join pulled the run back

**Found by** an independent test of the clients.

**How it showed.** A site joined a trained run with a Lookahead that had cloned its slow weights in its constructor. It raised only at step 16, and three pulls towards random weights took the run's loss from 0.001 to 0.30.

**Cause.** A copy was known by being near the weights, which `join` had overwritten.

**Fix.** A tensor that is near the weights from before the join is a copy too, and is found in the first step.

**Test.** `test_slow_weights_from_before_the_join_are_named_before_anything_is_sent`.
