# A frozen tensor that the first late fingerprints lacked was never compared

**Found by** an independent test of the fixes.

**How it showed.** Version 0 had no fingerprints. One site joined with its backbone in `local`, but with an unsaved table. Two later sites with different backbones then both trained, with no word of it.

**Cause.** The ledger took [late fingerprints](upgraded-run-admits-other-frozen.md) once, from the first site that had any, and a site got its own back for every other name.

**Fix.** Each manifest may add names, and a new site waits until the ledger has all of its own. A site that has new names and differs in a known one is refused by its hub.
The run would otherwise hold a mixture of two backbones, and refuse both.

**Tests.** `test_frozen_weights_are_compared_after_a_site_that_brought_only_some_fingerprints`, and for the mixture `test_a_site_with_other_frozen_weights_sets_none_of_those_that_the_run_lacks`.

**Cost.** In such a run, a site that brings a new name needs a majority to join, and must have loaded its frozen weights by then. Nothing new is stored.
