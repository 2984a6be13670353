# Buffers left the values that sites gave them

**Found by** independent tests of the hubs and of the PyTorch client, in three ways.

| Trigger | Before | After |
|---|---|---|
| Sites whose steps are 4 times apart overwrite a buffer with 5 | Exports of -437 to -16,050, and once 8e8 | 5 |
| Two sites set a buffer from 1 to 10, in different rounds | 14.5, for good | 10 |
| A region is cut off while a running mean moves to 4.84 | 8.30 | 4.84 |

The first row is from the last release. Its script passed once on the code just before the fix, on busy cores, so it isn't certain to show.

**Cause.** Buffers travelled as differences. A loop overwrites a buffer, or corrects much of its error at once, so members make the same correction, and
each tier added them up. With unequal paces the shares' sum is over 1, and with the delay that diverged. Taking the sign off any buffer named like a variance hid a part
of this, and was a wrong answer of its own.

**Fix.** Updates, deltas and steps hold new values, and 0 where there is none (`numeric/buffer_writes.h`). Each tier takes the mean over a value's writers. A site or a
region that has a change of its own adds it to what it is told, but never past its own value. Nothing mends variances any more.

| Other option | Why not |
|---|---|
| Shares that sum to 1 | A late correction is still added to the same one |
| A round's mean replaces R | It erases the other regions' news before sites are told of it |
| A mean over all members | One that wrote nothing pulls a value back to where it was |

**Tests.** `tests/python/test_buffer_values.py`, `Weights.AChangeOfABufferIsKeptAsFarAsTheOthersHaveNotMadeItToo`, and the tests of buffers in `tests/stripe/arithmetic_test.cc`.

**Cost.** A site holds 3 to 6 more fp32 copies of its buffers, and a hub 2 to 4. A buffer with one writer no longer shows a share or a doubled delta, so without `--lossless` the
audit sees only whether a step is in a version. An export of a stored version whose variance had overshot zero now has that negative value.
