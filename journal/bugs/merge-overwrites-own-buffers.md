# A merge overwrote what the library didn't have of a buffer

**Found by** an independent test of the clients.

**How it showed.** Two ranks each counted their own classes in a buffer, and the total was [396, 4] for [200, 200]. And a bf16 router's bias that the loop had widened
to fp32 ended at 0.59 for 1.0. Each was a lone site with no fault.

**Cause.** The library has the first rank's buffers, in the type that they had at joining. Each merge wrote that copy over every rank's tensor, even where it had changed nothing.

**Fix.** A rank takes only what the merge changed (`own_buffers.py`). A value that equals the library's old one becomes the new one. Another float moves as far, but not past the
new value, and another integer stays. A join and a reset still overwrite all. A type that can't hold the loop's values raises.

**Tests.** `test_a_merge_leaves_each_rank_what_it_has_counted_in_a_buffer` and `test_a_buffer_that_the_loop_widens_is_not_rounded_by_merges`.

**Cost.** One more broadcast of the buffers in a merge, at a site with replicas. A widened buffer is exported in its first type.
