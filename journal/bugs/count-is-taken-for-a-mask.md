# A float count that began at zero was refused as a mask

**Found by** an independent test of the clients. `counts[labels] += 1` raised in the first step.

**Cause.** Any change to a float buffer of zeros and ones was refused if it left only zeros and ones.

**Fix.** Only a one that becomes a zero is refused. A value is averaged over the sites that changed it, so if they all write ones it stays a mask.

**Tests.** `test_a_float_count_may_begin_with_zeros_and_ones` and `test_a_mask_that_began_as_zeros_is_not_averaged_either`.

**Cost.** One more pass over such buffers at each merge.

**What remains.** A mask that begins as zeros, and that each site sets once to a pattern of its own, now becomes their union, as a boolean one does. It belongs in `local`. If a site sets it after another's has arrived, that raises.
`test_masks_that_two_sites_set_once_do_not_silently_become_their_union` is expected to fail.

**Not built.** A flag for each site, and the first step of a count, make the very same writes, and for them the union is right. So any check refuses some sound program. Refusing another site's ones after a single change of the loop's own would
stop a rare count, or a mask that all sites grow alike, in the middle of a run and by chance. Negative zeros would show that the loop wrote the whole tensor, but `counts += bincount` does that too.

**Closed in 0.3.0 as [a contract](../contracts.md).** Masks that sites fill differently are `local`. The guard is deleted, with its tests. The tests that were expected to fail are deleted.

**Open again,** since a rule in the manual is no fix. [A sound loop looks the same](../contracts.md#what-cant-be-known). Expected to fail: `test_an_export_has_the_mask_that_each_site_trained_with`.

**Ended in 0.5.0** by [a statement](../statements.md): a buffer that changes must be named. `test_a_site_that_fills_a_mask_is_stopped_before_the_run_gets_it`.
