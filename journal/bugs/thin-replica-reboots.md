# A replica that rebooted on a thin link lost all its region's work

**Found by** a review of what the simulator excused: `--uneven` seeds 1764 and 2089 at the time.

**How it showed.** The replica was still fetching the newest version for its recovery after 900 s, and none of its region's work was applied.

**Cause.** A recovering replica got no sketch, so that its link would be free for the recovery. But a link that is left behind never reaches the newest version.

**Fix.** It gets a sketch like any other hub. Recovery is unchanged. If the majority comes to need it, the sketch ends, versions wait, and it recovers. Until then its disk counts among those that may be lost.

**Cost.** On a link that can catch up, a recovery from over 16 versions behind shares that link with the sketch.

**Test.** `Pace.AReplicaThatRebootsOnAFifthOfALinkKeepsItsWorkAndVotesOnceItIsNeeded`. The region kept none of its work before.

That cost shows on real hubs too. A hub that was down for 10 s, with equal links of 1.5 Mbit/s, took about 80 s or more to catch up in 2 of 3 runs of three reboots each.
Before the fix it did so in 0 of 2. The machine was busy, and that this fix is the cause wasn't isolated.
