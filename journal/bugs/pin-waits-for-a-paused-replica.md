# `pin` waited for a paused replica

**Found by** an independent test of the fixes, as a lead.

**How it showed.** `pin --wait-s=3` succeeded, but only after the 10 s of `--timeout-s`.

**Cause.** The command waited for its dial of each replica, also once a majority had confirmed.

**Fix.** Tries at a replica begin at 1 s, grow with the time that has passed, and end near the deadline.

**Test.** `test_a_pin_does_not_wait_for_a_paused_replica`.

**Cost.** None.
