# A change of voters made a whole disk count as empty

**Found by** an independent test of changes of voters.

**How it showed.** A spare had once taken stripe 0, and the hub was later restriped to have no spares. Its process was down during a demotion. When it returned it exited, blaming a process that didn't exist, and then counted as an empty disk.
One more lost disk ended the run.

**Cause.** The change named the machine of the region's last tenure, the former spare. A hub without spares accepted such a seat only while its epoch equalled its tenure, and any recovery ends that.
The condition was there because such a hub took any tenure that it heard of for its own.

**Fix.** A hub without spares now gets another machine's tenure only by a claim: it counts as an empty disk, recovers, and records a tenure for machine 0. So a disk's tenure is always its own, and a seat that names that tenure's machine is this disk's.

**Not taken.** To have the leader seat machine 0 in a region without spares. The leader's cluster file may be older or newer than that region's.
To claim in the first recovery after a restripe. Disks that an earlier release had already recovered would have kept the bug.

**Tests.** `Seats.ARegionThatOnceHadSparesKeepsItsVoteThroughAChange`, `Seats.ASpareThatWasTakenOutOfTheFileGetsNoSeat` and `spec.fails_with_INHERIT_TENURE`.

**Cost.** Such a recovery takes a third round, once. A disk that is known to have been replaced takes no `vouch`, even after the spares have left the file.
