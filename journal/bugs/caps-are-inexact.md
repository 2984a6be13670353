# A cap let too much through, and could outlast `uncap`

**Found by** an independent test of weighing.

| How it showed | Cause | Fix |
|---|---|---|
| A site that works in bursts was credited a third more than its cap | Quick updates got their steps' mean time, and slow ones the clock's, so a slow step counted twice | An update also needs unused time, which only the hub's clock adds. A site may save that of 16 updates, so bursts below the cap lose nothing |
| After a far too low cap was removed, a large site stayed at it | The capped tokens became the site's precedents, and its true claim was then an absurd jump | An update that a cap has lowered is no precedent |

A new head takes its precedents from the ledger, where the counts are the lowered ones. A cap may be removed while the hub is down, so the head can't know of it. A tally therefore names the sites that a cap has lowered.

**The fix's own bug,** which an independent test found: a sound site lost all tokens of an outage. A short update that was sent again started the new head's clock, and the long one came right behind it. Short updates also wiped the saved time.
Work may now reach back to before the clock began, and the savings go by the longest recent update.

**That repair's own bug,** which a second reader saw in a changed test: work reached back by its steps times the site's mean step. A few slow steps so bought time that had never passed, up to the length of the longest update.
An offer now has the time that its steps really took, which the library reads from the site's monotonic clock. Only that reaches back, so no count or pace of the loop's can add time.
A new head has no clock of its own for that time. The ledger's times were not used, since they come from another machine's wall clock.

**Not built.** Clearing the precedents at `uncap`, or taking the claims for them, would let a site that still miscounts in at once.

**Cost.** The name of each capped site, in each version, and 10 bytes in each offer. A site whose batch really grew over tenfold while a cap held it down makes an absurd jump at `uncap`, as it would have without the cap.

**Tests.** `MeterTest.ACapHolds*`, `MeterTest.ACapTakesNothing*`, `MeterTest.ACapCreditsNoTimeThatASiteOnlyClaims` with the one after it, and `MeterTest.ASoundSiteCountsInFullOnceALowCapIsRemoved` with the two after it.
