# The version that ended an outage undid the discount of old work

**Found by** reading P3 against the rule. No check could show it, since the simulator only required a gain of at most 2, and the lab took the gain from the ledger.

**How it showed.** The gain was the sum of the shares before their discounts over their sum after, up to 2. So a delta of age 9 with S = 4 had a discount of 0.5 in the ledger, and a gain of 2.
It counted in full, which is a new label and no rebase. Beside such deltas a fresh one counted for more than its weight.

In 120 seeds of the simulator, 8 of 26 such versions had a gain over 1. On real hubs it was 1 of 6 with S = 4, and 2 of 3 with S = 2.

**Cause.** It was meant. The few versions around an outage age its work by 2 to 5, and make up for none of it, so the full mean is the better model.
But P3 allows no exception.

**Options.**

| Option | Why not |
|---|---|
| Keep the gain, and check its formula exactly | The check would only confirm that P3 is broken |
| Give the missing weight to the fresh deltas | It does nothing if all are stale, and tokens would no longer have equal shares |
| Don't count the versions around an outage as age | The ledger's ages would no longer be P3's |

**Fix.** The gain is 1. A region no longer lets a long update pass undiscounted up to an age of 2 S, which it did so that the leader could undo the discount.

**Cost.** If the work is stale, the version holds less than the mean, and sites fall back by the rest. In the job of `bench/run outages`, all links were cut for 2.5 s with S = 2, three times each way.

| | The largest rise of a site's loss | Of the versions' loss | Final loss |
|---|---|---|---|
| With the gain | 3.5, 1.3, 3.9 | None | 0.00020, 0.00051, 0.00024 |
| Without | 6.7, 6.2, 1.0 | None | 0.00058, 0.00043, 0.00034 |

The runs differ in where the cut falls on a steep curve, so the final losses say little. With the default S, most outages have no stale work.

**Tests.** `Weighing.TheEndOfAnOutageUndoesNoDiscount`. The simulator's `CheckMean` and the lab's `outages_end_in_a_mean` require a gain of 1, and shares that sum to 1 before their cutbacks.
Both failed on the old rule. The mutants are `the-end-of-an-outage-undoes-a-discount`, for each, and `the-shares-of-an-outage-undo-a-discount`.
