# A loop that zipped two sets ended while another site held the pass's samples

**Found by** an independent test of the clients' fixes, one of which caused it. No release had it.

**How it showed.** `zip(replay, batches)` ended, and `leave` succeeded, while another site held the main set's last samples. That site crashed, and nobody was left to train them.

**Cause.** To mend [a deadlock](two-sets-deadlock.md), an iterator didn't wait while the loop had a batch of any set. The loop took that for the data's end.

**Fix.** That change was undone.

**Cost.** The deadlock is open again.

**Test.** `test_zipped_sets_do_not_end_while_another_site_holds_the_last_samples`.
