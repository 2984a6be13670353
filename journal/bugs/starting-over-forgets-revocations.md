# Starting a run over forgot its revocations

**Found by** an independent test of suspected losses.

**How it showed.** After every disk was deleted and formatted with `--again`, a revoked site trained again, while `credentials` listed it as revoked.

**Cause.** A hub's only copy was on its disk, and credentials outlast `format --again`.

**Fix.** Each machine keeps a second copy beside its mark in `DIR/formatted`, and reads both. The service may now write to that folder. Where `DIR` is
read-only there is no second copy, the log says so, and the operator must send the list again. Refusing sites after `--again` until the operator did
so would have been safe everywhere, but would have stopped every run that starts over as documented.

**Test.** `test_revocations_outlast_starting_over`, in `tests/cli/test_revocations.py`.
