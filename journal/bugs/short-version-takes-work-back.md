# Under `outer_rate` alone, a short version took the global weights back

**Found by** an independent test of [the longer look under `outer_rate` alone](users-momentum-keeps-last-steps.md), which had caused it. No release had it.

**How it showed.** A site paused now and then. Each short version went back by up to five versions' work, once to worse than the first weights.

**Cause.** The momentum followed each version's own length, so the look ahead jumped, and the carry moved the weights by the difference. All of our trials had versions of one length.

**Fix.** The momentum follows the usual length, as the default rule's does.

**Test.** `RuleChange.AShortVersionUnderARateAloneTakesNothingOutOfG`.
