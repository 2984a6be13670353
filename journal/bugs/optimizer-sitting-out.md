# An optimizer that sat out was counted as a step of its own

**Found by** an independent test of the PyTorch wrapper.

**How it showed.** With a second optimizer that stepped in every other iteration, 200 batches were booked as 300, and the schedule ended a third early.

**Cause.** When the second had sat out, the first ended the site's step. The second then came last too, and ended another.

**Fix.** An optimizer that follows the end of a step, comes later in the order and trains other parameters ends nothing. Its work goes out with the next step.
Reporting it at once with no tokens would have lost it at a `leave`, since the library sends only work that has a step.

The test's three optimizers showed the opposite mistake too: with `a`, `a c` and `a b` in turn, 36 iterations were booked as 25. A step was found to be over only if
one optimizer stepped twice running. Now it is over when any of its optimizers steps again.

**Tests.** `test_an_optimizer_that_sits_out_adds_no_steps`. `test_a_loop_may_make_a_new_optimizer_for_every_step_and_keep_them` shows why the parameters must differ.

**Cost.** Two optimizers that share parameters, and of which one sits out, are still counted as before.
