# Open: a rebooted replica in a bare majority needs an operator

**Found by** the design, which states it as a limit.

**How it shows.** With one of three regions down, another's reboot stops versions until the third returns or an operator vouches. A cut-off hub that has
rebooted admits no newly started site.

**Cause.** After a reboot, one machine can't tell its disk from an old copy.

**No rule can mend it,** as long as P1 covers an old disk and P7 holds for processes that keep running. Take replicas A, B and C, and two runs:

1. C is cut off. A and B acknowledge a version, as P7 demands. A is destroyed, B reboots on a copy of its disk from before that version, and the cut ends.
2. C is cut off, and A is destroyed at once. B writes nothing more. It reboots on its own disk, and the cut ends.

B and C then have the same disks, memories and messages in both. If they go on in the second run they do in the first, and give that version's number another digest. Nothing that B tells C helps, not even its last
stamp at a clean stop: P7 lets it start again and vote with A while C is cut off. Only a memory that neither a reboot nor an old disk takes back can tell the runs apart. Voting anyway is the Spin
model's `TRUST_DISK`, which fails. A cut-off hub is in the same place as to what it has shown.

**What has such a memory is used.** A hub's workers vouch for its disk, also after a [slow reboot](spare-erases-vouching.md) and after [a cut](restart-outruns-witness.md). A hub whose process only restarted
[serves again](cut-off-restart-serves-nothing.md).

**Test.** `Recovery.KnownBugARebootedReplicaInABareMajorityVotesWithNoOperator`.
