# Spares take over when the operator stops many machines (partly open)

**Found by** an independent test that followed the manual on three regions, each with two stripes and a spare.

**How it shows.** Nothing acknowledged is lost in either case.

- The operator drained the run, and stopped the machines one by one, each head first. The first head handed its stripe to the spare, which took updates again.
  The sites were still running, so the disks ended two versions after the closing version that `drain` had named.
- The operator sent SIGTERM to all three heads at once. Each still reached the other two, and so handed its stripe to a spare. No spare could recover, and the run stalled.
  `status` gave the remedy. Once the old heads were started again, the run went on by itself.

**Cause.** A drain is a mark in the head's runtime folder, which a spare doesn't have. A head decides on a handover alone, without knowing that other heads are stopping too.

**Fix of the first case.** A head tells its region's other machines whether it is drained, and a spare that takes its place starts as it last heard.
We had thought that this needs the drain in the ledger. But upgrades and `restripe` rely on hubs that start undrained, and only a machine that runs can take over.

**Why the second is open.** Leaving the handover out would change little, since a spare takes any stripe that has been silent for `takeover_s`.
The run needs the old heads' disks in any case, because a majority of the votes is on them. The manual gives a safe order. On loopback, versions went on 2 s after the heads were started again.

**Not tried.** A stopping head could tell the leader that it has a spare, and the leader could let such heads go one at a time.

**Test.** `test_spares_carry_a_drain_on_through_a_stop_and_a_crash_until_it_is_resumed` and `test_versions_go_on_when_heads_return_that_were_all_stopped_at_once`.
`test_spares_go_on_when_the_heads_of_most_voters_stop_at_once` is expected to fail. It kills two of three heads, so only spares that held their heads' promises could pass it.
