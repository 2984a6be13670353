# A thin hub relayed where a wide route had one relay more, and still does with two (open)

**Found by** an independent test of the core.

**How it showed.** Four regions of 10 Mbit/s were left with a chain of links, and an idle one of 0.3 Mbit/s still reached them all. The region at the chain's end got 0.06 and 0.16 of its peers' tokens in.
With the thin one cut off too, it got 0.99.

**Cause.** A hub kept the routes with the fewest relays, and compared widths only among those. A detour was offered with no width, so a thin hub further along was invisible too.

**Fix.** A detour is offered with the width of its thinnest relay, and routes are compared by that. A hub's own items take one relay more if that route is over three times as wide. The script then gave 1.00 (one run).

**Tests.** `OutboxTest.OneMoreRelayIsTakenToGetRoundAThinOne` and `Routes.ADetourIsOfferedWithTheWidthOfItsThinnestRelay`.

**Limit.** A wide route of two relays more is not taken. Hubs offer only their shortest routes, which keeps them from offering each other circles, and such a neighbour's may lead back through the sender.
Offering the widest instead would withdraw a route for 3 s whenever an estimate crossed the threshold.
`Routes.KnownBugAWideChainOfTwoRelaysMoreBeatsAThinRelay` is expected to fail. There the neighbour reaches the thin hub too, so it offers only the thin route, and no choice at the sender can mend that.
