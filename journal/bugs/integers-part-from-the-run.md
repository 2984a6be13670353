# A site's integer buffers and the run's could differ for good

**Found by** an independent test of the clients, in four ways. Three came with [the fix for stale writes](old-write-erases-newer.md).

**How it showed.**

- After a hub's crash, the export lacked 82 of a table's 150 rows, and had a loss of 0.58 where the site had 1e-11.
- A restore didn't reach a site's mask, so the export had weights that were trained for another.
- A site that kept writing the same mask didn't win it back from one that had left.
- A count whose type changed from int32 to int64 crashed the step.

**Cause.** The PyTorch wrapper let no merge or reset write to a buffer that the loop had once changed, and sent only what the loop changed next. Nothing brought the two copies together again.

**Fix.** That rule is taken out, so these buffers follow the run as they do at a C++ site. The library keeps a site's own value while its write is on its way, so a position
that moves at every step is still the loop's.

**What failed.** With that alone, a hub's crash took some rows out of the site's table and left later ones, and the loop ran out of rows. So a site keeps a write until a version has it, and sends it again if it is lost.
That at first waited for a merge, so a site that left as its hub returned still had a hole. Now any seal after a hub's restart has those writes.
A second test saw a position of period 2 overwritten, since the library looks only at seals and merges. The wrapper now keeps what the merging step itself has changed.
So do NumPy and C++ sites, which had the same fault. With `overlap` the library has no copy of the last step, so it looks at such buffers in every step (`Overlapping.LeavesTheLoopAPosition...`).

**Tests.** In `test_buffers.py`: `test_a_table_has_no_holes_after_its_hub_has_crashed`, `..._the_same_table_after_a_refused_update`, `test_a_restore_reaches_a_table_that_the_loop_has_changed`,
`test_a_site_that_writes_the_same_mask_again_is_its_last_writer` and `test_a_count_may_change_its_type_while_the_first_one_holds_its_values`.

**Rejected.** Keeping the rule. A write of the same value can't be seen, and sending the whole tensor erases others' later writes.

**Cost.** A count that several sites change only now and then goes on from the last writer's, as it already did at each join. One that must stay a site's own belongs in `local`.
