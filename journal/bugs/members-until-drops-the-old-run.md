# In a run from a backup, `members --until` leaves out the old run's tokens (open)

**Found by** an independent test of the operator's tools.

**How it shows.** With a time after the old run's work and before the new run's version 0, the old run says 3,000 tokens, and the new one 0.

**Cause.** The old books come with version 0, and so have its time.

**Left to try.** Keep the time of the backed-up version in the books, and refuse an earlier `--until`.

**Test.** `test_members_until_a_time_includes_the_run_that_was_backed_up` is expected to fail.
