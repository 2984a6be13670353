# A spare that couldn't hear its head ended the work of a region that doesn't vote

**Found by** an independent test of the core.

**How it showed.** Only the head and its idle spare lost each other. At 20 Mbit/s none of the region's work was applied from then on, and 229 updates were refused in 100 s.

**Cause.** The two took every hub's session from each other, twice a second. A replica's spare wins within a few round trips, by its epoch. This one first needs a whole model, which it never got.

**Fix.** One of the two now keeps the sessions. That is the head with the region's grant while it has had work judged in the last 30 s, and otherwise its rival, which the sites may have gone to.
The finder's script then counted 0.99 of the region's work, with none refused. With the head cut off from its sites too, the spare took over, and counted 0.99.

**Test.** `MeshTest.WhereARegionDoesNotVoteAHeadThatWorksKeepsItsSessionAndOtherwiseItsRivalDoes`.

**Cost.** If such a head loses its sites and its spare but keeps the WAN, the takeover waits 30 s. A head that dies or loses the WAN is replaced as before.
