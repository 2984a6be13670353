# `restripe` lost a kept version whose checkpoint wasn't written yet

**Found by** an independent test of the operator's commands, as a lead from four drawn runs.

**How it showed.** The hubs were stopped without a drain, and restriped. Each `restripe` said that the hub would fetch a kept version from another, and exited with 0. No hub had it.
With 0.4 s for each `fsync` of a checkpoint, that struck 1 of 6 runs. With a quick disk it struck none of 6, which is why a short script had missed it.

**Cause.** The ledger keeps a version before the hubs have written its checkpoint. Until then a hub holds it as an earlier checkpoint and steps, and a stop doesn't wait for the write.
`restripe` copied only finished checkpoints and the newest version, and left all steps behind. A drain's running mean could be lost in the same way, and such a pin was refused.

**Fix.** `restripe` replays such a version from the steps, as it does the newest, and writes its checkpoint. It takes each stripe from any named disk that rebuilds it.

**Test.** `test_kept_versions_that_are_still_in_the_steps_outlast_a_restripe`. The six runs with slow disks pass.

**Cost.** One more replay for each such version.

**What is left.** Recent versions that aren't kept [still end with a restripe](hold-ends-with-its-hub.md). Each would need a whole checkpoint.
