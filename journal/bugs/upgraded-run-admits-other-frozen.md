# A run from the first release never compared frozen weights

**Found by** an independent test of the operator's tools.

**How it showed.** After the upgrade, two sites with different frozen weights both trained, and both were confirmed.

**Cause.** Fingerprints were only in version 0's layout, and the first release sent none. A run whose first site had all its frozen tensors in `local` was the same.

**Fix.** A later manifest may bring them. While the ledger has none, a new site that has some waits, and its hub offers them to the leader. So no site trains before
the choice, and all regions have the same one.

**Rejected.** A head could keep its first site's fingerprints, but regions would differ, and each restart would pick anew.

**Test.** `test_a_run_that_began_without_fingerprints_refuses_other_frozen_weights`.

**What failed.** At first the late fingerprints also said which tensors a site must have. An independent try to break that locked a run's own job out, with one visit of a site
that had an extra buffer. Now only tensors of the same name are compared: `test_a_visitor_with_frozen_tensors_does_not_lock_out_a_model_that_has_none`.

**Cost.** The first site after the upgrade must have the right frozen weights when it joins, as in a new run. One field in the ledger. That one site needs a majority to join. Exports of such a run still lack the frozen tensors, and [name them](export-omits-late-frozen-tensors.md).
