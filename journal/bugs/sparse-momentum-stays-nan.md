# A sparse momentum stayed NaN after a refusal

**Found by** an independent test of the clients.

**How it showed.** After one batch with NaN, a site with a sparse embedding under SGD with momentum had every later update refused.

**Cause.** The mending wrote to a coalesced copy of the momentum.

**Fix.** It writes to the tensor's own values.

**Test.** `test_a_sparse_momentum_is_mended_after_a_refusal`.
