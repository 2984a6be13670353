# A site gave up on a sound sample beside bad ones

**Found by** `FailedSamples.EveryLoopEndsAndOnlyBadSamplesFailThoughSomeSitesAreBroken`, at two seeds, once [new rules for leases](../yielding-leases.md) had changed the order of places.

**How it showed.** A sound sample was listed as failed, since a broken site and a sound one had both given up on it.

**Cause.** A single suspect that spoiled two updates was the culprit, even if both had other samples too. Near the end of a pass, those others are often bad ones on their second try.

**Fix.** The companions of the first failure are tried in between. If they fail too, the suspect's count begins again. A first attempt forgot that when a companion was itself found guilty.

**Test.** The same, which then passed 3,000 seeds. **Cost.** One more update in each search.
