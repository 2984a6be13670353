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

## A flip during the step

That fix left the step itself open. A flip there was digested as the new version, and with one or two voters nothing noticed. The same held for a load, and for a checkpoint's bytes while they waited for the disk.

**Fix.** Values stay under one digest until another covers them.

| Moment | Check |
|---|---|
| A step | Each tile is copied, and the copy is checked against the tile's digest. The step is taken on the copy and in place. The pass that makes the version's digest checks each tile against the copy's result |
| A step's or a checkpoint's bytes, once read | Digested after their use, against the payload's seal |
| A checkpoint of an older version | Each shard is replayed twice |
| A checkpoint's write | Each shard is checked again after the write, and before the seal |
| A backup | The command checks the momentum against the hub's digest, as it does the weights |

A model that fails a check has no version, so nothing reads it until it is rebuilt from the disk.

**Not taken.** A second whole model would cost 8 bytes a value. One pass with running digests would be cheaper, but could use only one core for each shard.

**Tests.** The simulator's `--rot` now flips bits inside the jobs. The linker diverts `DigestOf` and `OuterStep` for that, so the product has no hook. Before the fix, 10 of the first 48 seeds failed, and 13 of the 16 runs of
`Voters/Flips.DuringStepsAndCheckpointsAreNeitherServedNorKept`, which have one or two voters. After it, 260 seeds and all 16 runs pass. `MemoryStep.*` tries each moment of a load and a step, and `tests/cli/test_flipped_bits.py` a backup.

**Cost.** CPU time for 100M values at 1.2 bits, in three alternating runs on an overloaded machine. The digests are the same. The effect on the main job wasn't measured.

| | Before | After |
|---|---|---|
| A version | 693 to 734 ms | 1,053 to 1,079 ms |
| A load | 268 to 290 ms | 395 to 423 ms |

**What is left.** Work that is no version yet has no digest: the regional model, a sketch, an open delta, and a slice while it is mixed. A flip there acts as a site's wrong update would, and all hubs then apply the same step.
The regional model is also made from the global one without a check, so a flip between two steps can reach sites until the next step finds it. `MemoryGuess.KnownBugAFlipReachesNoRegionalModel` is expected to fail.

Since 0.5.0, [the recipe](../recipe.md#true-limits) bounds each block of such work. A smaller flip is a limit, and the manual has it.
