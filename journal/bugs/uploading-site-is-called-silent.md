# A site could be removed as silent in the middle of its upload

**Found by** a lab run with 12 sites, several stripes, and a LAN on which an update took most of T. The hub removed running sites three times in 300 s.

**Cause.** The head heard only a rank's control connection. On a full link, TCP can starve that connection while the rank's others deliver its update. With 12 sites and four stripes at `lan_mbit_s = 7`, a run of 150 s on busy cores removed the site that was giving the first weights. We didn't trace its packets.

**Fix.** A stripe tells the head, once in each heartbeat, that a rank's upload is coming in. An idle data connection doesn't count, so a site whose control connection is dead is still removed.

**Test.** `Stripes.ASiteIsNotSilentWhileAnyStripeGetsItsUpdate`. One rerun of that scenario removed no site, which alone proves little.

**Crowded cores.** By reading, [the hub's own load can't cause a removal](overloaded-hub-removes-sites.md). A site that gets no CPU for 0.8 T sends what a paused one does, and P5 must remove it.

**Cost.** A site that dies in an upload may be removed up to T/10 later, which is still within T.
