# A region whose link can't carry a sketch loses its work

**Found by** a review of what the checks excuse. **It is open.**

**How it shows.** On a hundredth of the others' link, none of a region's work counts. Its sites are told.

**Cause.** Its sketch and its deltas take longer than work may age, at the fewest bits.

**What was tried.** Nothing more: the run would have to slow to that link, which costs more than the region's work is worth. So the
simulator still excuses a hub that is left behind, and `--uneven` still allows 900 s, since a majority may be on the thinnest links. The
pace tests hold a fifth of a link to its work, also across a restart and as the leader.

**Test.** `Pace.KnownBugALinkTooThinForASketchKeepsSomeOfItsWork`.
