# After a reset, Adam's steps were 11 times too large

**Found by** an independent test of training. One NaN at step 1,200 left an export with a loss of 1.73, where 1.54 was right.

**Cause.** The reset zeroed the moments and kept the count of steps, so Adam made no correction for its empty second moment.

**Fix.** Torch's optimizers lose that state whole, and make it anew. Any other, and Adagrad, may make its state only in its constructor. So it keeps its tensors, as zeros, and its counts go to zero.
[That broke checkpoints](reset-breaks-checkpoints.md), so most of torch's now keep their tensors too.
The same job now exports 1.59, in one run. Its first steps are still 4.4 times the usual size, as a new Adam's are.

**What is left.** The finder's script still fails in 2 of 5 runs, with a loss just over 2% higher. Plain torch with no run does the same, so the cause is Adam's correction of its first moment: the first step follows one gradient, and a usual step a mean of about 19.
These are five continuations of one job, from its step 1,200:

| At step 1,200 | Largest step, against the usual | Highest loss in 100 steps, against that before |
|---|---|---|
| Nothing happens | 1.0 to 1.1 | 1.008 to 1.021 |
| Adam begins anew | 4.1 | 1.018 to 1.051, mostly within ten steps. From step 40 on, it is within 1.3% of the first row's |
| The same, with the rate times 1 - beta1^n in step n | 1.2 to 1.4 | 0.990 to 1.014 |

So the script's limit lies within the job's own noise, but the rise is real, and a warm-up ends it. The site doesn't make one, since it would have to change the rate behind the loop's back, in every step of a compiled or fused optimizer too.
Keeping the old moments would take a copy of them. `test_adams_first_step_after_a_reset_has_its_usual_size` is expected to fail.

**Test.** `test_a_ruined_optimizer_steps_like_a_new_one_after_the_reset`. No fused Adam of another package was run. The fix costs nothing.

**Fixed.** The site now [shrinks those steps against its copy](../exact-edits.md#adams-steps-after-a-nan), and leaves the rate alone. The test is `test_adams_first_steps_after_a_reset_have_their_usual_size`.
