# A spare that couldn't hear its head ended the work of a region that doesn't vote

**Found by** an independent test of the core.

**How it showed.** Only the head and its idle spare lost each other. At 20 Mbit/s none of the region's work was applied from then on, and 229 updates were refused in 100 s.

**Cause.** The two took every hub's session from each other, twice a second. A replica's spare wins within a few round trips, by its epoch. This one first needs a whole model, which it never got.

**Fix.** The one with the lower [rank](rivals-take-each-others-sessions.md) stands aside. The finder's script then counted 0.99 of the region's work, with none refused.
A first fix did as well. It kept the head while that had had work judged in the last 30 s, which doesn't hold with a longer beat.

**Test.** `test_a_spare_that_cannot_hear_a_working_head_replaces_it_only_once_it_is_dead`.
