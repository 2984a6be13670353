# Replicas that were 2 s apart elected nobody

**Found by** an independent test of the core, as a lead.

**How it showed.** Two replicas of three were left, five links of 400 ms apart. Once both had restarted, there was no leader for as long as the test ran.

**Cause.** A campaign was replaced after 2 s, and support for an earlier one didn't count.

**Fix.** A campaign lasts for as long as its replica misses a leader, and support is good for 2 s from its arrival. The same run then had a leader after 20 s, which includes finding the routes.

**Test.** `Agreement.ReplicasThatAreSecondsApartElectALeaderAndKeepIt`.

**Cost.** None.
