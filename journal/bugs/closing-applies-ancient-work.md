# A closing version applied a residual of any age as fresh

**Found by** an independent test of the model in the hubs. A region's sites left at version 8. The closing version, 126 later, applied what that region's codec had held back, with no discount.

**Cause.** An idle region keeps its residual until the run closes, and a delta with no update was labelled with the current version.

**Fix.** Such a delta has the version at which the last one was sealed, so the leader discounts it like any work. Once it is too old for that, the region drops the residual, so it can't join a returning site's work either.

**Test.** `test_what_an_idle_region_held_back_has_its_true_age_at_the_closing`.

**Cost.** A region that ends over 39 versions before the run loses the rounding of its last delta. A younger residual still joins a returning site's work at that work's age.
