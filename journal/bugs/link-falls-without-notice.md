# Links that fell to a small part of their budget stalled versions

**Found by** an independent test of the values, and a check of many sites.

**How it showed.** When every link of five regions fell from 5 to 0.15 Mbit/s, hubs lost their connections again and again. There was no
leader for most of the 70 s, and packets queued for 1.6 s at p99.

**Cause.** There were two. A hub lowers its pace only on four late probes, and a link that drops most packets loses the probes too. So hubs
kept sending at 33 times the link's rate, also after each new connection. With that mended, the links were busy but no version came in 190
s. The leader timed each cut by the bits that it would pick now, while the deltas had been sealed with far more, so it gave the cut up at 44
s and again after 82 s.

**Fix.** If bulk data trickles through for 1.3 s while nothing comes in time, though several peers were probed, the hub takes what arrives
for its link's rate. A cut's time is scaled by its deltas' bits.

**Test.** `LinkEstimatorTest.FollowsALinkThatFallsSoFarThatItLosesTheProbes`, with `ALinkThatIsCutLowersNothing` as its guard.
