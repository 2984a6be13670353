# A hub on a thin link fetched a large entry again and again (partly open)

**Found by** an independent test of the core.

**How it showed.** Version 0's entry lists every tensor, and 3,000 tensors took 160 kB. A voter with 0.2 Mbit/s got a new disk. It needed 11 s for the ledger and a checkpoint, and had no vote after 120 s.

**Cause.** A hub asks again after 1 s, however large the answer. The mesh drops a large message only while the same bytes are on their way, and each answer has its sender's newest state. So each copy slowed the first, which brought more copies.

**Fix.** An answer with an entry that is larger than a batch goes as bulk. The mesh knows bulk by its first index, so each peer has one copy on its way at most. The voter now votes after 77 s. With the same values in 3 tensors it takes 30 s.

**Turned down.** A timeout that doubles. After an ordinary one-way cut, a hub would then wait up to 16 s before it asked again.

**Test.** `Fetching.AnEntryThatIsLargerThanABatchGoesAsBulk`.

**Cost.** An entry of over 64 KiB that a hub has missed waits behind live traffic.

**What is left.** Each peer still sends one copy, and none is withdrawn. `Fetching.KnownBugALargeEntryThatTakesSecondsComesFromOnePeer` is expected to fail.
