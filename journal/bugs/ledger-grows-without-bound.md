# Open: a hub's memory and start grow with the ledger

**Found by** the measurements of a hub's memory.

**How it shows.** A hub keeps about 95 bytes for each version, which is 170 MB after three weeks at a version a second. Its start reads the whole ledger.

Halvard's three weeks are about 600,000 versions. With that many for 8 regions, written by `bench-long-run`, the ledger was 226 MB. A head had read it after 2.1 to 2.4 s,
with a peak of 300 MB, and then held 110 to 125 MB, where its stripe needs about 37 GB. Those entries lack the sites' tallies, so a real run's file, start and peak are larger.

**Cause.** Verdicts and attested digests are answered from memory, and are built by replaying every entry.

**Why it stays.** A fix needs stored snapshots of that state, which is a new format with its own damage and repair. It was not tried.

**Test.** `StoreTest.KnownBugAStartReadsOnlyPartOfALongLedger`.
