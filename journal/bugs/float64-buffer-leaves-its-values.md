# A float64 buffer of several writers left the values that they gave it

**Found by** an independent test of the fixes.

**How it showed.** Two sites wrote values from 1e9 + 31 to 1e9 + 34. They read 1e9 - 30 to 1e9 + 95, and the export had 1e9 + 72. The error is about one step of fp32, which is 64 there.

**Cause.** A wide value is a sum of three floats, and each was averaged over the sites that changed it. If only one site's high float changed, the sum was no mean.

**Fix.** A value's floats are written together, and are summed before they are averaged or rebased (`base/terms.h`).

**Tests.** `test_a_wide_buffer_of_two_writers_stays_within_their_values` and `SliceMixer.AFloat64IsAveragedAsOneValue`.

**What remains.** Shards have at least 1,024 floats, and different owners. Where one ends after a value's first float, that float's mean is rounded, and the other owner can't make up for it.
That is at most one value in 1,024, and none in a model whose buffers have under 1,024 floats. Its mean of 1e9 + 31 and 1e9 + 33 was off by 19. A lone writer's is exact.
`SliceMixer.KnownBugSoIsOneWhoseFirstFloatEndsAShard` is expected to fail.

**Tried,** in a NumPy model of the two owners, with 200,000 pairs of writes a millionth apart: a first float of only 16 bits, so that near values mostly share it. Means that left their two values
fell from 13% of such cut values to 0.09%, but the largest error stayed at 6e-8 of the value. Every other wide value's changes would lose 8 bits, so it was not taken.

**Not built.** Giving such a value to its last writer would be further from the mean than the rounding is. A layout with four aligned floats would end it, but only for new runs, and in a new format.
Putting the smallest float first in such a value would give the mean 48 bits. But stored runs and older sites have the largest first, and the two parts are averaged and rebased apart, so a mix of both orders could be off by the whole value.

**Closed** when [buffers became snapshots](../buffers-are-snapshots.md). No write is sent again, and no wide value is averaged, so the code and the tests above are gone.
