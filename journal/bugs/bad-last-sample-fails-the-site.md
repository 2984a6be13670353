# A site exits with 1 if its last update is the last try of a bad sample

**Found by** an independent test of the clients.

**How it showed.** The loop ended, and `headwater data` listed the sample as failed. But `leave` raised `RefusedError`. Had one sound batch come later, the site would have exited with 0.
A scheduler that starts a failed site again makes it try that sample again, with the same end.

**Cause.** `leave` answers for the last update, and that one is in no version.

**Why it is open.** A site whose weights or code have broken down ends in the same way: it gives up on each sample that is left, and its last update is refused. Excusing one would excuse both, and the error is true. No fix was tried.

**Test.** `test_a_site_leaves_well_after_its_last_try_of_a_bad_sample` is expected to fail.

**Fixed in 0.5.0.** `leave` succeeds if the last update held only samples that the search has given up on, and other work of the site was applied. Nothing else is then missing, and the site has warned of each sample.
The test passes. `test_a_site_none_of_whose_work_was_applied_does_not_leave_well` has the broken site.
