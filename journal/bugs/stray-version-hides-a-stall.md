# One stray version made `status` call a stalled run advancing

**Found by** an independent test of the core.

**How it showed.** Where there had been four versions a second, it said "advancing" of a version that was 45 s old.

**Cause.** The first version after an outage cleared the pace, and with no pace a version is overdue only after 120 s.

**Fix.** The earlier pace stands until a second version gives a new one.

**Test.** `TrendsTest.OneStrayVersionInAnOutageLeavesTheNextOverdue`.

**Cost.** None.
