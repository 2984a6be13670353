# `status` called a ruined version good

**Found by** a trial of a cooperative's run, in which one site of nine flipped its gradients and claimed 128 times its tokens.

**How it showed.** `status` had a loss of 2.5 and no spike, while the versions' loss was 50 to 126. Later the alert advised restoring a
version whose loss was 33.

**Cause.** Sites measure their loss on their own weights, which sound sites keep mending. The spike went by the median of three regions,
though the third had 90% of the tokens. And a version was good whenever there had been no spike.

**Fix.** A spike goes by tokens, each region is watched too, and a version is good only [on evidence](../run-health.md#evidence-for-a-good-version).
The loss is labelled as the sites' own.

**Tests.** `RunHealthTest.ARegionOrASiteThatHasMostOfTheTokensMakesASpike`, and the tests around it.
