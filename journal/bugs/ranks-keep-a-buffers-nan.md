# A DDP site kept a buffer's NaN, and its updates were refused

**Found by** an independent test of the clients.

**How it showed.** A float buffer began as NaN, and one site filled it slot by slot. A site of two ranks never wrote to it, and had its updates refused as not finite.

**Cause.** [A rank takes what a merge changed](merge-overwrites-own-buffers.md) if its value equals the library's old one, and NaN equals nothing. So it kept the NaN, which the library took for a write.

**Fix.** Two NaNs count as equal there. It cost nothing.

**Test.** `test_a_merge_leaves_each_rank_what_it_has_counted_in_a_buffer`.
