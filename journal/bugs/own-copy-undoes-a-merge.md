# A NumPy loop with its own copy of the weights erased other sites' work after a wait

**Found by** an independent test of [the merge after a wait](wait-is-half-a-step.md), which had caused it. No release had it.

**How it showed.** The samples that another site had trained during the wait had no weight in the export, 8 of 240, though the pass was done.

**Cause.** The wait merged into the arrays. The loop read them only after a `step`, so it wrote the old weights over the merge, and that went out as work.

**Fix.** The merge was undone for NumPy. Such a site's next update may again be refused as stale, which loses less.

**Test.** `test_a_loop_with_its_own_copy_finds_its_arrays_unchanged_after_a_wait`.
