# With 32 regions at the thinnest budget, messages overspent it

**Found by** a study of 0.2.0. Six of 32 regions came back from a cut, and one was sent 113% of its budget, against P8. We had no scenario of that run.
Ours had 32 regions on 0.93 Mbit/s, 100,000 values and steps of 0.16 s. The leader sent 101.0% and 101.4%, and versions or a region's work stalled for 19 s and 37 s.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| Each peer's small messages could run 8 KB ahead of its credit. In virtual time, 31 peers at once filled a thin link to 140% | All peers together may overdraw 1.5% of the receiver's budget |
| Replies and pings never waited for the budget | They wait while its 5 s are full |
| A version came every second, and telling 31 hubs of 32 deltas filled the leader's link | Versions come no faster than leaves half of that link free |

The first is the likely cause of the 113%, but no real run of ours overspent a link's incoming side at this budget. The first two fixes alone left the 101.4%.
With all three, two runs peaked at 99.6% and 99.5%, and kept every promise. The second had a goodput of only 0.84.

**What is left.** A later run with 1,000 sites sent such a region 105.6% of its budget over 5 s. The cause is unknown, and no test shows it.

**Test.** `LargeTrafficTest.MessagesFromAllPeersAtOnceFitAThinAndFullLink`, and `CutPolicyTest.VersionsLeaveTheLeaderTimeToTellOfThem`.
