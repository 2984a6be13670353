# Open: a rebooted replica in a bare majority needs an operator

**Found by** the design, which states it as a limit.

**How it shows.** With one of three regions down, another's reboot stops versions until the third returns or an operator vouches. A cut-off hub that has
rebooted, or that has spares and has restarted, admits no newly started site.

**Cause.** After a reboot, one machine can't tell its disk from an old copy. With spares, a disk can't know what another machine has shown in its place.

**Why it stays.** Voting or serving anyway is the Spin model's `TRUST_DISK`, which loses a version. What could be done without that is done: workers
now vouch after a [slow reboot](spare-erases-vouching.md) and after [a cut](restart-outruns-witness.md), and a hub without spares [serves again after a restart](cut-off-restart-serves-nothing.md).

**Tests.** `Recovery.KnownBugARebootedReplicaInABareMajorityVotesWithNoOperator` and `Restarts.KnownBugACutOffHubWithSparesServesAgain`.
