# A thin hub relayed where a wide route had more relays

**Found by** an independent test of the core.

**How it showed.** Four regions of 10 Mbit/s were left with a chain of links, and an idle one of 0.3 Mbit/s still reached them all. The region at the chain's end got 0.06 and 0.16 of its peers' tokens in.
With the thin one cut off too, it got 0.99.

**Cause.** A hub kept the routes with the fewest relays, and compared widths only among those. A detour was offered with no width, so a thin hub further along was invisible too.

**Fix.** A detour is offered with the width of its thinnest relay, and routes are compared by that. A hub's own items take one relay more if that route is over three times as wide. The script then gave 1.00 (one run).

**A second fix.** A wide route of two relays more was still not taken. The neighbour reached the thin hub too, and offered only its shortest route, so no choice at the sender could mend that.
Offering only the widest would withdraw a route for 3 s whenever an estimate crossed the threshold. So a hub now offers both: its shortest route, and each longer one that is over three times as wide.
Each length must have lasted 3 s, whether it was on offer or not. A route that leads back through its sender is no wider than its own last part, and an item's count of relays still falls at each hop.

**Tests.** `OutboxTest.MoreRelaysAreTakenToGetRoundAThinOne`, `Routes.AWideChainOfAnyLengthBeatsAThinRelayUntilItBreaks`, and the drawn `Routes.DrawnLinksGiveEveryRouteThatThereIsAndNoOther`.
