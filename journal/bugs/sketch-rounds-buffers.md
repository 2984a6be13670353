# A site that joins on a sketch gets integers that no site had (open)

**Found by** an independent test of the hubs.

**How it shows.** A region on a thin link follows a sketch. An int64 buffer has large values that change between versions, as a generator's state does. A site joins while the region has no newer snapshot of its own.
Ten of twelve such sites got values that were off by 32 to 1.4e11. On a wide link none did, and small counters were right.

**Cause.** `SketchCoder::Next` sends buffers as fp32 differences, and `sent + (new - sent)` isn't always `new`. The frame's error counts only what the codec left, so it is 0. The regional tier once had [the same bug](differences-round-buffers.md).

**Left to try.** Send a buffer shard's values in each frame, with `after = 0`.

**Test.** `Sketches.KnownBugABufferIsExact` is expected to fail.
