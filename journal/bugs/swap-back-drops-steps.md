# Putting perturbed weights back with `load_state_dict` dropped the step

**Found by** an independent test of the clients, before the fault was released.

**How it showed.** A loop perturbed an embedding in place, as adversarial training does, and restored it by a load. 87 of its 100 steps were dropped.

**Cause.** The fix for [a load of a few rows](load-of-few-rows.md) summed the bits when the hook fired, and so took the perturbed weights for the site's own.

**Fix.** A tensor whose sum has changed counts as loaded only if it also differs from the library's copy. Each rank compares its share, and the ranks vote. Between two optimizers the copy lags, so
the first one's tensors are judged by their samples alone.

**Test.** `test_a_load_may_put_back_a_few_rows_that_the_loop_has_perturbed`.

**Cost.** One more pass over the tensors that a load has changed.
