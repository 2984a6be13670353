# A hub that was frozen or cut off confirmed work that no version could take

**Found by** an independent test of [the fix for a hub that was stopped](returning-worker-drops-receipts.md).

**How it showed.** A hub had SIGSTOP for 80 versions, and a site called `leave()` just before it went on. That succeeded, and the delta was then `refused_stale`. A hub that was cut off did the same.

**Cause.** The hub still had its incarnation, and judged the work's age by the last version that it had heard of.

**Fix.** A hub that loses its leader, or is paused for as long, knows how far the run is only once a majority has confirmed its ledger, as for `export`. A heartbeat is not enough, since it may have waited in a buffer.
Until then its receipts are marked as unchecked, and `leave` waits until the hub has checked the delta's age, or for its verdict. The regional tier has its own threads, so it holds the global tier's word only as a lease,
which a pause ends. After a pause it gives no receipts for up to 10 s, so that work that is already stale gets a refusal in their place.

**Not chosen.** To hold back all receipts of a cut-off hub. Its sites would hear nothing of their shares and cutbacks for the whole cut.

**Tests.** `tests/cli/test_receipts.py`, `test_a_hub_that_was_stopped_for_too_many_versions_confirms_no_stale_work[frozen]`, `ReceiptBook.ChecksACutOffHubsReceipts...` and `SessionTest.AnUncheckedReceipt...`.

**Wrong guess.** The frozen test also counted receipts from before the pause, when that work was young. No hub can foresee its pause, so the test now counts those after it.

**Cost.** In a cut or an outage of the majority, `leave()` waits up to its minute, and then fails with "may still count". After an election it waits about a second more. The protocol has two more fields, which earlier releases ignore.

**Limit.** A receipt is no verdict. A hub may crash, pause or be cut off just after it, and notices a cut only after 1.25 s, or 5 s if it is no replica. `leave` with a time waits for the verdict.

**Replaced.** That limit lost work, and [`leave` now always waits for the verdict](../only-a-verdict-confirms.md). The lease and the unchecked receipts are gone.
