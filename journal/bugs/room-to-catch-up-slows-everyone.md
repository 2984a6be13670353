# Room for a thin hub to catch up can stretch everyone's period (open)

**Found by** [the audit](../outside-checks.md#alarms-that-stand) of 0.2.0, with lossless codecs. A region without a vote had an eighth of its link, and the period went from 0.6 s to 12 s.

**Cause.** `Concede` weighs what it costs to follow a link against its region's worth. It then grants up to 2.3 times that link's time for catching up, and weighs nothing.
With fixed bits all of that is taken in time. With such figures it gives 11 s, where the region is worth 7.3 s.

**Not tried.** Capping the room at the region's worth. A hub near that border would then never catch up, and would have to count as left behind.

**Test.** `Worth.KnownBugRoomToCatchUpCostsNoMoreThanItsRegionGives` is expected to fail.
