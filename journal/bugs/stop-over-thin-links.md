# Open: a stop over very thin links can take more than a minute

**Found by** a sweep of the simulator: `headwater-sim --uneven --seeds 710063`.

**How it shows.** Twenty hubs are stopped at once, and need 73 s where `serve` allows 60. Work that is unjudged by then is refused.

**Cause.** A hub stops once a version has judged its last work. There the last versions were cut again three times, twice for a hub with 460 bytes a second.
If a majority needs such a link, no rule can be quicker than the link. No fix was tried for the case where it doesn't.

**Test.** `Stops.KnownBugAHubWhoseMajorityNeedsAVeryThinLinkStopsWithinAMinute`. The seed is not in the tests, since any change to the hubs' timing draws another run from it.
