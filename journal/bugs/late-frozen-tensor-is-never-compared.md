# A frozen tensor that the first late fingerprints lack is never compared

**Open. Found by** an independent test of the fixes.

**How it showed.** Version 0 had no fingerprints. One site joined with its backbone in `local`, but with an unsaved table. Two later sites with different backbones then both trained, with no word of it.
Without that visit, the second was refused. The first release admits them too.

**Cause.** The ledger takes [late fingerprints](upgraded-run-admits-other-frozen.md) once, from the first site that has any. `Admission::ConstantsFor` gives a site its own back for every other name.

**Not fixed,** and no fix was tried. The ledger would have to add names to its list, and a site with a new name would have to wait for that.

**Test.** `test_frozen_weights_are_compared_after_a_site_that_brought_only_some_fingerprints` is expected to fail.

**How to avoid it.** Give all sites the same `local`. After an upgrade, let a site with all of the frozen tensors join first.
