# Weight decay acted a third as much in an outage, and twice in a first delta

**Found by** an independent test of weighing, and the first delta by [our own trials](../decay-is-declared.md#seen-on-the-way).

**How it showed.** With five regions, the decay of a 16 s outage acted 0.32 to 0.36 times. With an `outer_rate` of 2, that of the run's first delta acted twice.

**Cause.** A hub divides the decay by the gain, and took that from the last version. The version that ends an outage has a gain of 1, and version 0 has none.

**Fix.** The hub divides by the gain that the open delta will get: the cluster file's, or 1 in an outage. An outage shows only after 45 steps, so the next round also takes what the open delta had left to the gain. The same test now gives 1.00.

**Not built.** Giving decay back when a region learns that it was cut off alone. That would scale up weights which sites train from. Such a delta counts for at most S + 1 versions, so its surplus decay is bounded.
That is a new, open bug. An independent test measured 2.7 times the decay at an S of 12 or 30, where 0.3.0 had about 1, and 1.2 times at the default S. A cut-off hub can't tell whether the others go on.

**What stays.** A closing or an outage pays M out at `lead`, and not at `gain`. With several regions, the decay that M then holds acts down to half as much, exactly as the work beside it does. That fits an earlier suspect, whose decay was off by 8%.

**Tests.** `test_the_decay_of_an_outage_acts_once` and `test_the_decay_of_the_first_delta_acts_once_under_a_users_rule`.
`test_the_decay_of_a_cut_off_region_acts_at_most_once` is expected to fail. It measures the decay against the work of the same steps, since the region's share varies from run to run.

**Cost.** One float for each tensor.
