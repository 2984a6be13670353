# After most hubs had failed, the one that hadn't ran away from them

**Found by** a sweep of the simulator: `headwater-sim --kind sites --spares --seeds 10197`.

**How it showed.** Four regions of five were still catching up 90 s after the faults had ended, and none of their work counted.

**Cause.** A hub that has just failed twice gets no room to catch up for 20 s. All four had, so the fifth, which was the only replica, made 37 versions alone at
0.6 s each. Its link then had to serve all four, who gave up one checkpoint after another.

**Fix.** Room is withheld only from a minority of the live hubs. When most have failed, the cause is likely a shared one, and most of the run's work is theirs.

**Test.** `CutPolicyTest.HubsGetRoomAtOnceWhenMostHaveRelapsed`. The seed passes too.

**Cost.** While most hubs are in crash loops, the rest make versions more slowly.
