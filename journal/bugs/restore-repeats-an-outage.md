# Restoring the version that ended an outage counted as another outage

**Found by** an independent test of the operator's tools, by reading.

**How it showed.** Only in the ledger's state: its last outage became the restore, with no regions. No wrong weight was seen, since work from before a restore is refused anyway.

**Cause.** A restore carries its source's rule, with the outage's length.

**Fix.** The ledger takes no outage from a restore.

**Test.** `LedgerTest.RestoringTheEndOfAnOutageEndsNoOther`.
