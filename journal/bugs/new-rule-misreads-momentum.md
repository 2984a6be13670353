# A change of the outer rule gave the momentum another worth (partly open)

**Found by** an independent test of the operator's tools, as a lead.

**How it showed.** A small network trained in three regions. After 250 steps at `outer_rate = 0.02` and `outer_momentum = 0.98`, the default rule took its loss from 0.139 to 0.329, and
0.2 with 0.9 from 0.133 to 0.347. From the default rule to plain averaging, all that the momentum held was dropped: the loss rose by 8%, and one site's steady walk of 17.8 came out as 4.4.

**Cause.** M is a plain sum of steps, and each rule has its own factors for it in G and in the prediction.

**Fix.** The first version with work after the default rule is `G += L M + u;  M = 0`, with the default's `L`. So the sites' models stay where they were, and nothing new is stored. The loss then didn't rise (one run).

**Tests.** `test_a_change_of_the_rule_keeps_the_work_that_the_momentum_holds` and `OuterRuleTest.AUsersRuleBeginsAt...`.

**What failed.** The first fix did the same after a user's rule, which took the two peaks down to 0.144 and 0.185. But that rule's `L` is only `1 - mu` of what M is worth. An independent test changed the
rate from 0.1 to 0.1001, and a walk of 1.5 ended at 1.37. So M now outlasts such a change, as it did before.

**What is left.** Leaving a user's rule with much momentum can raise the loss for about 100 steps, and going from it to a momentum of 0 drops what M holds.
`OuterRuleTest.KnownBugThePredictionDoesNotJump...` is expected to fail.

**Wrong guess.** The lead expected a jump on the way to 0.7 and 0.9. The loss did rise there, but as far in a run that had those constants from its start.

**Cost.** The momentum starts again when a run leaves the default rule.
