# A site that joined on a sketch got integers that no site had

**Found by** an independent test of the hubs.

**How it showed.** A region on a thin link follows a sketch. An int64 buffer has large values that change between versions, as a generator's state does. A site joins while the region has no newer snapshot of its own.
Ten of twelve such sites got values that were off by 32 to 1.4e11. On a wide link none did, and small counters were right.

**Cause.** `SketchCoder::Next` sends buffers as fp32 differences, and `sent + (new - sent)` isn't always `new`. The frame's error counts only what the codec left, so it is 0. The regional tier once had [the same bug](differences-round-buffers.md).

**Fix.** If any difference of a buffer's shard would be rounded, the frame starts the shard again. Always doing so would send buffers that haven't changed. It costs one comparison for each value.

**Test.** `SketchCoder.ABufferIsExact`.
