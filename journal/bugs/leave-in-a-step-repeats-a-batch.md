# A `leave` inside a step sent that step, but gave its batch back

**Found by** an independent test of the clients. A handler of SIGTERM called `leave` after the optimizer had written. The export had 8 samples twice, with no recorded repeat.

**Cause.** The optimizer had written into [lent memory](../what-is-work.md#taking-the-loans-out), which was sealed with the earlier steps.

**Fix.** The library's own copy has only whole steps, so `leave` hands those in. If the signal comes while the site is taking a step into that copy, `leave` drops the unsent work and raises.

**Tests.** `test_drawn_loops.py` and `test_leaving_while_the_site_takes_in_a_step_sends_none_of_that_step`. The cost is that of the copy.
