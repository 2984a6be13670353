# The work of a second outage was applied with momentum (partly the rule's nature)

**Found by** an independent test of the model in the hubs, which healed all links for 2 s between two cuts.

**How it showed.** Three regions of two sites did SGD on a noisy bowl, with two cuts of 12 s. The loss rose up to 21 times, went on rising for ten versions, and ended up to 17 times too high.

**Causes.**

- After one long delta, a region took 4 times its usual steps for the new usual. The second outage's work then looked too short for its age.
- That age counted from before the first outage, though the work went on from the first one's end.
- The version waited only for regions that the leader already heard, and links come back one by one.
- The second version left room for a region that had missed the first, and whose work was discounted for that.
- A new leader knew no members, and gave a lone delta a share of 1.

**Fix.** A region's own pace is the least of its last three deltas. Age counts from the last outage's version, if that holds the region. The leader waits for the regions that worked before the outage. A version with all the regions of
the last outage is a whole mean. For two cuts, a new leader leaves room for the working regions that the ledger knows.

| Real hubs, heals of 1.2 to 5 s, a busy machine | Before, 11 runs | Now, 8 runs |
|---|---|---|
| Runs in which all sites' loss rose over 3 times | 4 | 0 |
| The worst final loss, where no fault gives 0.00035 | 0.0060 | 0.0009 |

**What stays.** A region whose one delta spans both outages is first averaged with the others' first halves. Its sites then fall back until the second halves are in: 4 and 6 times, in 2 of those 8 runs.
`LateRegion.KeepsMostOfItsProgressIfThatHealWasTooShortForOne` bounds it, and `LateRegion.KnownBugDoesNotFallBack*` is expected to fail: after heals of 3.5 to 7 s, the region keeps 0.73 to 0.85. [The versions' loss rose in one run of three](../loss-after-faults.md), which no test shows.

**Cost.** If a region died in the outage, its version waits 2 s longer. A pace that slows over 4 times makes up to three versions without momentum.

**Tests.** `TwoOutages`, and in `Weighing`: `TheEndOfAnOutageWaits*`, `ASecondOutageLeavesNoRoom*` and `ANewLeaderLeavesRoom*`.
