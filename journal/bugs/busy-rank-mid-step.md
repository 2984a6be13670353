# A busy rank handed nothing in if an optimizer had sat out the last step

**Found by** an independent test of the clients.

**How it showed.** A DDP job's second optimizer stepped every fourth time, and rank 0 saved for 70 s after the loop. Both ranks exited with 0, and the run held 23 to 25 of 30 steps.

**Cause.** A [busy rank](first-rank-ends-late.md) handed in only if no optimizer was due, though the rank that left had counted that step as over.

**Fix.** It ends the step as `leave` does, unless an optimizer is writing. It also does so when that step is all that it has.

**Test.** `test_a_busy_rank_also_hands_in_a_step_that_an_optimizer_sat_out`.
