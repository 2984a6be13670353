# Open: a hub's memory and start grow with the ledger

**Found by** the measurements of a hub's memory.

**How it shows.** A hub keeps about 95 bytes for each version, which is 170 MB after three weeks at a version a second. Its start reads the whole ledger.

**Cause.** Verdicts and attested digests are answered from memory, and are built by replaying every entry.

**Why it stays.** A fix needs stored snapshots of that state, which is a new format with its own damage and repair. It was not tried.

**Test.** `StoreTest.KnownBugAStartReadsOnlyPartOfALongLedger`.
