# A site exits with 1 if its last update is the last try of a bad sample (open)

**Found by** an independent test of the clients.

**How it showed.** The loop ended, and `headwater data` listed the sample as failed. But `leave` raised `RefusedError`. Had one sound batch come later, the site would have exited with 0.
A scheduler that starts a failed site again makes it try that sample again, with the same end.

**Cause.** `leave` answers for the last update, and that one is in no version.

**Why it is open.** A site whose weights or code have broken down ends in the same way: it gives up on each sample that is left, and its last update is refused. Excusing one would excuse both, and the error is true. No fix was tried.

**Test.** `test_a_site_leaves_well_after_its_last_try_of_a_bad_sample` is expected to fail.
