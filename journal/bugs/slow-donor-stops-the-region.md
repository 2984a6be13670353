# One site with a thin uplink stopped its region after a machine's restart

**Found by** an independent test of [kept rounds](../kept-rounds.md), which caused it.

**How it showed.** One of three sites had 0.4 Mbit/s. After a worker's restart, the two quick sites had no model for 52 s, though they held the same round.

**Cause.** A gift that moves is never given up, and the site's name decided among equally new models. We had thought only of regions whose links are all slow.

**Fix.** A hello says how long the rank's last upload took, and the quickest of the newest sites gives. After 3 s, a donor gives way to a later site that is as new and over four times as quick. The same script then took 1.0 s.
To try donors in turn needs no such figure, but each change loses a chunk and a connection, also where all sites are equally slow.

**What is left.** A slow site that alone has the newest model still sets the pace.

**Test.** `GiftWait.TheQuickestOfEquallyNewSitesGivesEvenIfItComesLate`.
