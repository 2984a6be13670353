# A flipped bit in a hub's memory gave one version two digests

**Found by** an independent test, which flipped one weight's bit in a resting hub.

**How it showed.** With two replicas, about 40 version numbers had two digests at the sites, and nothing noticed. With three, one or two wrong versions
were served before the hub rebuilt. With one, the flip reached the ledger's digests and a checkpoint.

**Cause.** The model in memory was never checked. Each step digested whatever it found there.

**Fix.** `GlobalModel` also digests the momentum. Both are checked before each step, and a mismatch rebuilds the model from the disk. Each shard
that is copied for a checkpoint or a reader is checked too, and comes from the disk if it differs.

**Not taken.** Serving only attested versions costs a round trip, and would leave a cut-off hub nothing to serve.

**Tests.** `Replicas/Memory.AFlipBetweenStepsReachesNoVersion` and `MemoryCopy.ACopyOfAFlippedShardIsKnownAsSuch`.

**Cost.** Three more passes of XXH3 over a stripe for each step. A first try took 14 ms to apply 10M values, against an estimated 6.
A flip during the step itself is still served, and is found only where a majority has another digest.
