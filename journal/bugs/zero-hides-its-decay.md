# Weight decay inside ZeRO was reported by AdamW's rule

**Found by** an independent reading of the wrapper.

**How it showed.** With SGD and a momentum of 0.9 inside `ZeroRedundancyOptimizer`, a tenth of the decay was reported, and the rest got the gain of work. With Adagrad, a decay was reported that never was.

**Cause.** The rule was chosen by the class of the outer optimizer.

**Fix.** It is chosen by the inner one's. That cost nothing.

**Test.** `test_weight_decay_is_that_of_the_optimizer_inside_zero`.
