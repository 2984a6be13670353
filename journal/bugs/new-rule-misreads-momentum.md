# A change of the outer rule gave the momentum another worth

**Found by** an independent test of the operator's tools, as a lead.

**How it showed.** A small network trained in three regions. After 250 steps at `outer_rate = 0.02` and `outer_momentum = 0.98`, the default rule took its loss from 0.139 to 0.329, and
0.2 with 0.9 from 0.133 to 0.347. From the default rule to plain averaging, all that the momentum held was dropped: the loss rose by 8%, and one site's steady walk of 17.8 came out as 4.4.

**Cause.** M is a plain sum of steps, and each rule has its own factors for it in G and in the prediction.

**Fix.** The first version with work under another rule is `G += L M + u;  M = 0`, with the old rule's `L`. So the sites' models stay where they were. The leader knows the old rule by
its constants, and nothing new is stored. The peaks were then 0.144 from 0.127, 0.185 from 0.146, and no rise (one run each).

**Tests.** `test_a_change_of_the_rule_keeps_the_work_that_the_momentum_holds` and `OuterRuleTest.AnotherRuleBeginsAt...`.

**Wrong guess.** The lead expected a jump on the way to 0.7 and 0.9. The loss did rise there, but as far in a run that had those constants from its start.

**Cost.** The momentum starts again. So it does once in a run of 0.1.0, whose versions look like a user's rule. Taking one of two own constants out of the file is not seen as a change.
