# After `leave`, `site.progress` lacked steps that it had confirmed

**Found by** an independent test of the connectors.

**How it showed.** After 20, 40, 60, 80 and 100 confirmed steps, a lone site had 19, 39, 59, 78 and 98. A second phase that took this as its `start` began early.

**Cause.** A site learned the run's count only with a regional model, and one that leaves takes no more of those.

**Fix.** Each verdict comes with the ledger's newest count. `progress` has that after `leave`, and schedules use it at once. It costs about 20 bytes for each verdict.

**Wrong guess.** At first `progress` took the verdict's count at all times. Two tests failed, since they took `progress` for that of `site.version`, as a loop that names its checkpoints would.

**Test.** `test_progress_has_every_step_that_leaving_has_confirmed`.
