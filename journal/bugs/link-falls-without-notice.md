# Links that fell to a small part of their budget stalled versions

**It is partly open.**

**Found by** an independent test of the values, and a check of many sites.

**How it showed.** When every link of five regions fell from 5 to 0.15 Mbit/s, hubs lost their connections again and again. There was no
leader for most of the 70 s, and packets queued for 1.6 s at p99.

**Cause.** There were two. A hub lowers its pace only on four late probes, and a link that drops most packets loses the probes too. So hubs
kept sending at 33 times the link's rate, also after each new connection. With that mended, the links were busy but no version came in 190
s. The leader timed each cut by the bits that it would pick now, while the deltas had been sealed with far more, so it gave the cut up at 44
s and again after 82 s.

**Fix.** If bulk data trickles through for 1.3 s while nothing comes in time, though several peers were probed, the hub takes what arrives
for its link's rate. A cut's time is scaled by its deltas' bits.

A third cause showed later: the leader gave up a cut that was overdue even if it was nearly in, since some hub is always the last. An overdue cut now stays if, at its present rate, it needs under half
the time that it has taken. In the simulator, with all links at 0.03, the first version came after about 200 s in place of 355. With real processes, five regions and 2M values, it came after 77 s in place of 208, in one run each.

**What stays.** The links need about 95 s and 50 s for those versions. In the real run, the one after it was cut again twice, and hadn't come in 212 s. Hubs' own messages took a third of the thin links. Reports of
the fall come one by one, so the owners change several times, and pieces are sent again. The work of that time ends an outage, at 8 bits a value.

**A fourth cause.** With real processes the plan moved a quarter of the shards every two seconds, since the estimates of full links swing by half, and those of idle ones climb. Each move sends pieces and residuals again.
After a move for the rates, the next now waits a version's time. In the simulator the first version comes after 116 to 146 s. Real hubs, five regions and 1M values, showed no gain: 58 s to over 160 s before (three runs), and 109 and 126 s
after (two runs, with a first form of the rule). Planning by each link's least recent estimate as well left under ten moves where there had been 80, but took 90 s, 126 s and over 150 s, and was dropped. All hubs lose their sessions at the fall, and the next leader plans for the few
that it hears first.

**Tests.** `Pace.WhenAllLinksFallShardsDoNotFollowEachReportAndAVersionThatIsNearlyInStays`, and for the rest `Pace.KnownBugWhenAllLinksFallAVersionTakesLittleMoreThanItsBytesNeed`. For the first fix,
`LinkEstimatorTest.FollowsALinkThatFallsSoFarThatItLosesTheProbes`, with `ALinkThatIsCutLowersNothing` as its guard.
