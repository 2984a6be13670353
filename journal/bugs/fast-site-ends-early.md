# A fast site ended its schedule before the run did

**Found by** an independent test of the PyTorch wrapper, in one of three runs.

**How it showed.** A fast Trainer ended at the run's step 179 to 192 of 200. In the clock's own test, a site with ten times the pace ended at step 20.

**Cause.** There were two, and the first guess had only the first.

- The clock may be one version ahead of its estimate, so that a lone site keeps its own count. A fast site always used up that room.
- A site counted as fast only if it had gained more than its own steps in a version. After one version that can never hold, however fast the site is.

**Fix.** A site that has hit the bound once gets no more room ahead. It counts as fast once it has gained the run's steps in a version, which is sound since [the count comes with each verdict](progress-is-stale-after-leave.md).

**Not built.** With no room for any site, equal sites would repeat a step whenever a version has one fewer of theirs.

**What is left.** A site that gains less than one version's steps in the whole job keeps that lead.

**Tests.** `test_a_fast_site_does_not_end_before_the_run`. `test_a_site_that_is_hardly_faster_does_not_end_before_the_run` is expected to fail.

**Cost.** A site that has been fast once may end a step or two late.

**What is left is [a true limit](../statements.md#true-limits),** which the manual states.
