# Under `outer_rate` alone, an export held steps that nobody had made

**Found by** an independent test of [the longer look under `outer_rate` alone](users-momentum-keeps-last-steps.md), which had caused it. No release had it.

**How it showed.** A site made 207 steps, and the export held 259.

**Cause.** The closing paid the momentum out at the last version's constant. That version is often short, and then has a far higher one.

**Fix.** After a version with a carry, the closing is just the prediction.

**Test.** `RuleChange.AClosingVersionHoldsEachStepUnderARateAloneWhateverItsVersionsHold`.
