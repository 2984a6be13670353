# Paying out a user's momentum lost applied work

**Found by** an independent test of the hubs, in [the fix of a change of rule](new-rule-misreads-momentum.md). The last row was found while mending that.

**How it showed.** One site on a real hub walked by 1, and the hub was restarted with another rule a few versions later.

| From `outer_rate` and `outer_momentum` | To | G ended at | Now |
|---|---|---|---|
| 0.02 and 0.98 | Only `outer_rate = 0.2` | 0.70 | 1.00 |
| 0.02 and 0.98 | The default rule, while the site went on for 250 steps | 0.13 | 1.00 |
| 0.5 and 0.5 | 0.1 and 0.9 | 1.03 | 1.00 |

**Causes.**

- The pay-out took the lesser of the old gain and a guess at the new one. For a rate alone it assumed the least momentum, and for a momentum alone a single region.
- The version that ends an outage was chosen without regard to the pay-out. It added the look-ahead, which is `1 - mu` of what M is worth, and cleared M. Sites that train while the hubs are stopped for the change cause just that.
- A higher momentum gave M more worth, and no `carry` took that back.

**Fix.** Every version with work goes through `RuleAfter`, which is given the rule that would be used otherwise. [The design](../../docs/internals/design.md#the-update-rule) has the cases.
A rate alone has no one gain, since that follows each version's steps, and the least of many would lose work again. So that pay-out keeps the old gain.
A rate alone that stays is told by comparing two floats, which is exact. The default rule's versions are the same: twelve seeds of the simulator gave the same traces, with their digests.

A small network under Adam in three regions on real hubs, restarted on the new rule after 170 steps. The largest rise of a site's loss, in two or three runs each:

| The change | Before | Now |
|---|---|---|
| 0.02 and 0.98 to only 0.1 | 1.4 to 1.5 | 1.3 to 1.4 |
| The same to only 0.3, which has too much gain for this network | 8 to 11 | 10 to 12 |
| 0.3 and 0.7 to 0.05 and 0.95 | 1.0 | 1.0 |
| 0.02 and 0.98 to the default, with an outage of 250 steps | 1.0, and it ends at 0.018 to 0.021 | 2.3 to 3.3, and 0.020 to 0.024 |
| The same outage with no change | 2.3 to 3.1, and 0.028 to 0.030 | |

**What failed.** Adding all that M is worth in the outage's version also kept the walk, but raised the loss 8 to 11 times. Ending every pay-out at the user's rate let a rule with a gain of 7 count the rest of M seven times.

**Tests.** `RuleChange.*` goes from each of nine rules to each, with an outage, a closing version, a restore or a leader with the old file on the way. Also `Weighing.APayOutOf...`,
`OuterRuleTest.ARuleThatStays...` and `test_a_new_rule_pays_out_what_a_users_momentum_holds`.

**Cost.** An outage during a pay-out is ordinary late work, as it is under the user's rule, but for the mean of its shares. Dropping M gave a lower loss there, since the sites had learned the same again.
A lower rate alone waits for the pay-out if the old gain was at most 1. Where the gain changes, what M holds may count by either gain.
