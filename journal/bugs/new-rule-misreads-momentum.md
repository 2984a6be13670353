# A change of the outer rule gave the momentum another worth

**Found by** an independent test of the operator's tools, as a lead.

**How it showed.** A small network trained in three regions. After 250 steps at `outer_rate = 0.02` and `outer_momentum = 0.98`, the default rule took its loss from 0.139 to 0.329, and
0.2 with 0.9 from 0.133 to 0.347. From the default rule to plain averaging, all that the momentum held was dropped: the loss rose by 8%, and one site's steady walk of 17.8 came out as 4.4.

**Cause.** M is a plain sum of steps, and each rule has its own factors for it in G and in the prediction.

**Fix.** The first version with work after the default rule is `G += L M + u;  M = 0`, with the default's `L`. So the sites' models stay where they were, and nothing new is stored. The loss then didn't rise (one run).

**Tests.** `test_a_change_of_the_rule_keeps_the_work_that_the_momentum_holds` and `OuterRuleTest.AUsersRuleBeginsAt...`.

**What failed.** The first fix did the same after a user's rule, which took the two peaks down to 0.144 and 0.185. But that rule's `L` is only `1 - mu` of what M is worth. An independent test changed the
rate from 0.1 to 0.1001, and a walk of 1.5 ended at 1.37. So M now outlasts such a change, as it did before.

**Leaving a user's rule** then still raised the loss, and going from it to a momentum of 0 dropped what M held. Most of that M is work that neither G nor the sites have had, so it may be neither dropped nor added at once.
Now the memory `1 / (1 - mu)` shrinks by one in each version, which pays M out at the pace that it had. The versions' `carry` makes up for the rest, so no format changes.

A small network under Adam in three regions, with all hubs restarted on the new rule after 170 steps at 0.02 and 0.98. The largest rise of a site's loss, in one to three runs each:

| The new rule | Before | Now |
|---|---|---|
| The same. It rings by itself | 3.6 | 3.2 |
| The default | 5 to 13 | 3.6 to 3.8 |
| 0.2 and 0.9 | 13 to 15 | 2.9 |

Its tests are `test_a_new_rule_pays_out_what_a_users_momentum_holds` and `OuterRuleTest.AShorterMemoryPaysOut...`.

**Wrong guess.** The lead expected a jump on the way to 0.7 and 0.9. The loss did rise there, but as far in a run that had those constants from its start.

**Cost.** The momentum starts again when a run leaves the default rule. Leaving a user's momentum of 0.98 takes up to 50 versions, and one of 0.999 up to 1,000. A higher gain waits for that.
[The pay-out had faults of its own](pay-out-loses-work.md).
