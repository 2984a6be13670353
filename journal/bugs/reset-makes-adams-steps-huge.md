# After a reset, Adam's steps were 11 times too large

**Found by** an independent test of training. One NaN at step 1,200 left an export with a loss of 1.73, where 1.54 was right.

**Cause.** The reset zeroed the moments and kept the count of steps, so Adam made no correction for its empty second moment.

**Fix.** Torch's optimizers lose that state whole, and make it anew. Any other, and Adagrad, may make its state only in its constructor. So it keeps its tensors, as zeros, and its counts go to zero.
[That broke checkpoints](reset-breaks-checkpoints.md), so most of torch's now keep their tensors too.
The same job now exports 1.59, in one run. Its first steps are still 4.4 times the usual size, as a new Adam's are.

**Test.** `test_a_ruined_optimizer_steps_like_a_new_one_after_the_reset`. No fused Adam of another package was run. The fix costs nothing.
