# A start of the head left its workers' stamp too far behind

**Found by** an independent test, which cut a head from its worker and then rebooted it.

**How it showed.** The worker didn't vouch for a disk that was current, and a bare majority made no version.

**Cause.** A witness may be one stamp behind. The write during the cut used that up, and the hub's next start took another stamp before any worker was linked.

**Fix.** A start on a current disk keeps its stamp, unless it adopts ledger entries that the head didn't count. That is what `vouch.pml` had always modelled.

**Test.** `StoreTest.AWitnessThatMissedAWriteStillVouchesAfterStartsWithoutIt`. The finder's script passes without the fix when no write meets the cut.

**Cost.** None.
