# Room for a thin hub to catch up can stretch everyone's period (open)

**Found by** [the audit](../outside-checks.md#alarms-that-stand) of 0.2.0, with lossless codecs. A region without a vote had an eighth of its link, and the period went from 0.6 s to 12 s.

**Cause.** `Concede` weighs what it costs to follow a link against its region's worth. It then grants up to 2.3 times that link's time for catching up, and weighs nothing.
With fixed bits all of that is taken in time. With such figures it gives 11 s, where the region is worth 7.3 s.

**Not built.** Capping the room at the region's worth. A hub near that border would then never catch up, and would have to count as left behind.
A floor of 1.5 times its link's time would avoid that, and pass the test. But by the leader's own measure of cost, the cap loses more than it saves. These figures are calculated for the test's case:

| Period | Catching up takes, for each missed step | The run is slower by | Time lost, for each missed step |
|---|---|---|---|
| 11.0 s, as now | 8.5 s | 16% | 1.4 s |
| 7.3 s, capped | 13.9 s | 11% | 1.5 s |

The region's work would also be missing for longer. What would help is to give no room to a hub that is barely worth following, which changes who is left behind in every run with fixed bits. That needs real losses.

**Test.** `Worth.KnownBugRoomToCatchUpCostsNoMoreThanItsRegionGives` is expected to fail.
