# A thin region loses its work if most of the model is idle (open)

**Found by** an independent test of the hubs.

**How it shows.** Three quarters of the shared values are random and never move, as with layers that are unfrozen later. One region has a sixth of the others' budget, and nothing fails.
From 30 s to about 160 s, or 190 versions, all its work was `refused_stale`. After another hub's restart, its work was refused again. With zeros in place of the idle values, all 267 updates were applied.

**Cause,** by reading. `SketchCoder::Next` starts a sketch from zeros, and `Sketch::IsClose` wants idle values within about 1e-4 of their size. That takes over 13 bits for each, though they cost a step nothing,
and the hub has them exactly on its disk. A shard starts from zeros again when its source stops owning shards.

**Left to try.** Start a shard from a version that both ends hold, or skip shards with equal digests.

**Test.** `Sketches.KnownBugValuesThatNeverMoveNeedNoRefining` is expected to fail.
