# A buffer that went back to its first infinity was exported with an old value

**Found by** an independent test of the clients. A mask was -inf, then 0, and -inf again for the last 50 steps. The export had 0.

**Cause.** Hubs refuse updates with huge values, so a snapshot left out each one that the site had taken from the run. The site's own earlier snapshots had changed the run's value since.

**Fix.** Such a value goes as a stand-in, like those of version 0. The largest and lowest fp32 and bf16 got stand-ins too. In a mean, any ordinary value takes a stand-in's place, as it did when that was left out.

**Tests.** `test_a_buffer_may_go_back_to_the_extreme_value_that_it_began_with` and `test_an_extreme_value_has_no_part_in_the_mean_of_sites_buffers`.
Two tests of `Weights` pinned the old snapshot, and failed. One now expects the stand-in, and the other that a third site still gets every bit.

**Cost.** If only sites whose observer has seen nothing are in a version, the version has their infinity. Finite first values always behaved so.

**What is left.** Other values above 1e9 are still left out, and that case of the first test is expected to fail. They span 98 of fp32's 254 exponents, so they can't all have stand-ins. The hubs' limit would have to spare buffers, which we haven't tried.

**Ended in 0.5.0.** [The limit moved to the site](../statements.md#huge-values-in-buffers), and that case passes.
