# A cap lets too much through, and may outlast `uncap` (open)

**Found by** an independent test of weighing.

| How it shows | Cause | Left to try | Expected to fail, in `MeterTest` |
|---|---|---|---|
| A site that works in bursts is credited a third more than its cap | Quick updates get their steps' mean time, and slow ones the clock's, so a slow step counts twice | An allowance that only the clock fills | `KnownBugACapHolds*` |
| After a far too low cap is removed, a large site stays at it | The capped tokens become the site's precedents, and its true claim is then an absurd jump | Keep the precedents from before the cap | `KnownBugASoundSiteCountsInFull*` |
