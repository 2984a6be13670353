# Weight decay acted a third as much in an outage, and twice in a first delta

**Found by** an independent test of weighing, and the first delta by [our own trials](../decay-is-declared.md#seen-on-the-way).

**How it showed.** With five regions, the decay of a 16 s outage acted 0.32 to 0.36 times. With an `outer_rate` of 2, that of the run's first delta acted twice.

**Cause.** A hub divides the decay by the gain, and took that from the last version. The version that ends an outage has a gain of 1, and version 0 has none.

**Fix.** A round divides by the gain that the hub expects: the cluster file's, or 1 in an outage. `DecayBook` sums what each tensor's sites reported, and what the rounds took.
If an outage was expected at any time, or the delta ends one, the seal corrects the delta for the gain that it will get. The same test now gives 1.00.

**The first fix bred a bug.** It only topped the decay up, in the first round that saw an outage. But a cut-off hub can't tell whether the others go on.
An independent test measured 2.7 times the decay for such a region at an S of 12 or 30, where 0.3.0 had about 1, and 1.2 times at the default S.
By reading, the delta after a true outage got the same surplus, and a delta that was sealed before one more round got no top-up.

We had thought that giving decay back must scale up the weights that sites train from. It need only change A. The hub doesn't keep the path of the weights, so it assumes that the work came evenly.
That is exact for decay alone, and otherwise leaves an error of the second order in the delta's decay.

That alone failed the test in 2 of 2 runs. The returning hub seems to have sealed on an agenda from before the cut, and so still expected an outage.
Such a seal now waits until the ledger has been confirmed since the hub first foresaw the outage.
7 of 50 runs still failed. In the six that we traced, the hub's last version held only its own delta, and had a gain of 1. The head now works the gain out from the regions that have worked of late.

| Not built | Why |
|---|---|
| Keep the decay in a vector of its own | 4 more bytes for each value |
| Let later deltas pay the surplus back after the verdict | It needs no foresight, but a region whose sites have left has no later delta, and a crash forgets the debt |

**What stays.** A closing or an outage pays M out at `lead`, and not at `gain`. With several regions, the decay that M then holds acts down to half as much, exactly as the work beside it does. That fits an earlier suspect, whose decay was off by 8%.

A delta may also be sealed for an outage's version, and then miss it. It gets the usual gain, but at a discount for the outage's whole length.

**Tests.** `test_the_decay_of_an_outage_acts_once`, `test_the_decay_of_a_cut_off_region_acts_once`, `test_the_decay_of_the_first_delta_acts_once_under_a_users_rule` and `DecayBook.*`.
The second measures the decay against the work of the same steps, since the region's share varies from run to run. The last caught a wrong first formula.

**Cost.** Two numbers for each tensor. Rounds wait for the one or two seals around an outage, which make one more pass over A. The version that ends an outage comes up to about a second later.
