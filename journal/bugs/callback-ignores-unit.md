# The Trainer's callback ignored `unit`

**Found by** an independent test of the clients.

**How it showed.** A Trainer with `unit="samples"` began a run that counted tokens, and the sites that counted samples were refused.

**Cause.** For a run with no unit, the callback took "tokens".

**Fix.** It takes its option.

**Test.** `test_a_run_that_it_begins_counts_in_the_unit_that_it_was_given`.
