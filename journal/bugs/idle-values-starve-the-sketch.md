# A thin region lost its work if most of the model was idle (partly open)

**Found by** an independent test of the hubs.

**How it showed.** Three quarters of the shared values are random and never move, as with layers that are unfrozen later. One region has a sixth of the others' budget, and nothing fails.
From 30 s to about 160 s, or 190 versions, all its work was `refused_stale`. After another hub's restart, its work was refused again. With zeros in place of the idle values, all 267 updates were applied.

**Cause,** by reading. `SketchCoder::Next` starts a sketch from zeros, and `Sketch::IsClose` wants idle values within about 1e-4 of their size. That takes over 13 bits for each, though they cost a step nothing,
and the hub has them exactly on its disk. A shard starts from zeros again when its source stops owning shards.

**Fix.** The hub offers the digests of its own version's pieces, about 64 for each shard. The source starts the shard from the pieces that it has too.
If a source starts a shard unasked, as after its restart, the hub drops that frame and offers its pieces again.

**Turned down.** Skipping whole shards misses idle tensors that share a shard with a trained one.
Letting the source pick the values with no momentum goes wrong under plain averaging and after a drain, where none has any.

**Tests.** `SketchCoder.ValuesThatNeverMoveNeedNoRefining`, and the drawn `SketchTest.ValuesThatNeverMovedAreExactWhateverItsSourceForgets`.

An independent test on real hubs found idle values exact at a site 100 versions behind, and a hub caught up 12 s after a cut of 22 versions.

**A second fix.** That test also gave idle values weight decay, which changes every digest. A region on 0.5 Mbit/s then lost four or five updates, and recovered.
So the offer now names the hub's version. The source rebuilds its shards of that version from its disk, and starts from all pieces whose digests match, trained ones too.
The hub copies its own values when it makes the offer, since its model may move on. The tests are `SketchCoder.ValuesThatOnlyDecayNeedNoRefining` and `PastVersions.ASketchStartsFromThePeersOwnVersionWhileTheDiskRebuildsThat`.

**What is left.** A source rebuilds only the versions since its last checkpoint but one. A hub that returns from further back still starts such values from zeros.
`SketchCoder.KnownBugNorDoTheyOnceThePeersVersionIsGone` is expected to fail. Sending only the values' low bits would need no common version, and has not been tried.

**Cost.** A pass over the model when a sketch begins, and up to a sixteenth of a bit for each value in its first request. Each source first replays its shards, as it would for a reader.
