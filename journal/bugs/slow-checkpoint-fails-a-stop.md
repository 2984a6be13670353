# A clean stop during a long checkpoint died by a signal

**Found by** an independent test of the hubs.

**How it showed.** A checkpoint's `fsync` took 20 s. The hub had all its work judged, and then died by SIGALRM.

**Cause.** A hub gives its threads 10 s to end, since a disk may hang. That limit dropped the stop's outcome.

**Fix.** After a stop that succeeded, the limit exits with 0. The checkpoint isn't owed, since the steps before it are stored. It costs nothing.

**Test.** `test_a_clean_stop_succeeds_though_a_checkpoint_is_still_being_written`.
