# Stopping a hub's stripes one by one waited 60 s for each

**Found by** the project's own use.

**How it showed.** Each worker after the first waited out its limit.

**Cause.** It asked a head to finish its work, which still waited for the stripe that had gone, and read nothing.

**Fix.** A worker that has had no order from its head ends at once. That was already so when the bugs of the last release were gone through.

**Test.** `test_stripes_that_stop_one_by_one_do_not_wait_for_those_that_are_gone`, in `tests/cli/test_stopping.py`.
