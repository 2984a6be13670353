# `status` called a run "advancing" while no replica could vote

**Found by** an independent test of the operator's commands.

**How it showed.** All disks were full, and the hubs had restarted. For two minutes `status` said "advancing", beside "0 of 3 replicas vote".

**Cause.** It looked at the votes only when there was no leader. Otherwise it waited for a version to be overdue, and a restarted hub knows no period.

**Fix.** A run is stalled as soon as so many replicas say that they don't vote that the rest are no majority.

**Test.** `DiagnosisTest.ALeaderWhoseMajorityCannotVoteIsStalledThoughNoPeriodIsKnown`.

**Cost.** None.
