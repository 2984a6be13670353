# Hubs that don't vote and can't reach each other stopped all versions

**Found by** an independent test of agreement.

**How it showed.** Three replicas kept all their links, and six other regions each kept the link to one replica. There were 8 versions in
100 s, and none in the last 89 s.

**Cause.** The leader dealt shards to every prompt hub, and knew nothing of routes. Hubs that are three hops apart can't exchange pieces.
Each held-up cut blamed one hub, whose probation had ended before the next was blamed.

**Fix.** Each stripe reports the regions that it has no route to. From a held-up cut until all live hubs reach each other again, only the
hubs that miss the fewest routes own shards. The leader misses none. Routes aren't minded before that, since every hub that dies or starts
is out of reach for a moment, and the plan would move each time.

**Test.** `Pace.RegionsThatReachOnlyTheReplicasStopNobodyAndKeepTheirWork`, and
`CutPolicyTest.OnceACutIsHeldUpOnlyHubsThatReachAllOthersOwnShards`. The simulator's links now report their cuts too.

**Cost.** One stall of about 6 s when such a cut begins, and fewer owners while it lasts.
