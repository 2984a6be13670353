# A save that reordered rows in place wasn't noticed

**Found by** an independent test of the clients.

**How it showed.** A module's `state_dict` copied a weight, and wrote to a slice of the copy. The export loaded strictly, with a loss of 0.6 where the site's own save had 0.

**Cause.** The stand-ins marked only the view that was written to, and not its base. A new tensor that was filled in wasn't looked at.

**Fix.** A write marks all views of that memory, and a new tensor under a parameter's key counts as computed. `join` then raises its usual error.

**Test.** `test_a_save_that_cannot_be_followed_is_refused_until_it_has_a_place`.
