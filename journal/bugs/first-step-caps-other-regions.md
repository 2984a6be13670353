# A region's first site capped all other regions for a version

**Found by** an independent test of the model in the hubs, on 98bbdac: 14% of a version's tokens got 36% of its say. The finder's script no longer
showed it at 0.2.0, but the cause was still there.

**Cause.** A site didn't time its first step, and an empty region put in its floor of 10 ms.

**Fix.** A lone first step is reported as it is. It may hold a compilation, but a site that seems slow caps nobody else, and its second step replaces it.

**Test.** `EmptySteps.AFirstUpdateHasThePaceOfItsOnlyStep`.
