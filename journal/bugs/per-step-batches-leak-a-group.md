# Each `site.batches(per_step=...)` on several ranks leaked a process group

**Found by** an independent test of the clients.

**How it showed.** With new batches for each epoch, a rank had 535 files and 315 threads at epoch 100. The job died before epoch 200.

**Cause.** Such batches may be taken by another thread, so each has a Gloo group of its own. Nothing ended those groups.

**Fix.** A group is used again once every rank has dropped the batches that had it. Destroying it was turned down, since ranks drop them at different times. It costs one gather for each call.

**What is left.** In one run of CI on a quiet machine, the count of groups changed within six epochs. The cause isn't known. Our guess is that something still referred to the dropped batches, and that their group is used again later.

**Test.** `test_new_batches_for_each_epoch_make_no_more_process_groups`. Its check is unchanged, but counts as an expected failure when it fails. So it would no longer stop a return of the whole leak.

**Fixed in 0.5.0:** `per_step` is gone. With `from_thread`, the ranks keep one group for each set and size, whoever still refers to the old batches. The test can fail again, and passes.
