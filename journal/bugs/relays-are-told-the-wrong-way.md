# With one-way firewalls, hubs used dead relays and missed live ones

**Found by** an independent test of the core.

**How it showed.** A hub answered calls but couldn't dial out, and the link between two voters was cut. They relayed through that hub, though a sound relay was there, and one got 0 to 4 deltas applied in 40 s, against 81.
In a ring of one-way firewalls, versions went on until the hubs had restarted, and then stopped for good.

**Cause.** A hub relays through the hubs that it has dialed. But it heard of their routes only on the sessions that they had dialed, and never forgot what it had heard.

**Fix.** Routes go in replies, so a hub hears them on the very session that it would relay over. It forgets them with that session. Replies take several connections, so an older one that comes late is ignored.

**Tests.** `TrafficTest.AHubThatCannotDialOutRelaysNothing` and `TrafficTest.NewHubsFindTheirRoutesRoundAOneWayRing`. Both of the finder's scripts pass, the first with 81 deltas.

**Cost.** A new session serves as a relay one round trip later.
