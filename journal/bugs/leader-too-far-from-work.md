# No versions came while the only working region was three hops from the leader (partly open)

**Found by** an independent test of the core.

**How it showed.** Links failed so that a chain was left: the leader, two more replicas, and the only region with a site. No version came in 50 s, though either of those two could have led.

**Cause.** A relay has one hop, and a leader that heard a majority never gave way.

**Fix.** A leader invites a replica that has for 10 s reached all the regions that it does, and more. Each such handover gains a region, so they end. It gives up after five invitations, since it makes no cut meanwhile.

**Test.** `Pace.ALeaderThatCannotReachARegionGivesWayToAReplicaThatCan`.

**What stays.** If each replica lacks a route that the leader has, the leader stays, whichever regions have the work.
`Pace.KnownBugALeaderGivesWayThoughOnlyItReachesAnIdleRegion` shows it.
