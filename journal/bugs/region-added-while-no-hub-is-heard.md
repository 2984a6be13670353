# A leader could abort if a region was added while it heard no hub

**Found by** an independent reading of the core. It was not seen in a run.

**Cause.** With no live hub, `CutPolicy::Review` returned before it had made room for the new region's tokens, and `Due` checks their number.

**Fix.** It makes that room first.

**Test.** `CutPolicyTest.ARegionMayBeAddedWhileNoHubIsHeard`.
