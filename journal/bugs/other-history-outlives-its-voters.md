# A hub of another history ran on once its voters were replaced

**Found by** an independent test of earlier leads.

**How it shows.** A hub returns on a disk from before the run was started over. It logs that the histories differ, and shows nothing, but doesn't exit.

**Cause.** It counts strangers only among the voters of its own ledger, and too few of those still run.

**What failed.** We also let it exit after 10 s with no leader, if most regions and one of its voters were strangers. An independent test then made a voter of the true history exit, and advise moving its disk away.
Three of five regions had briefly run on old snapshots, and the other true voter was down. Both sides can hear the same, so we undid that rule: a hub that runs on is the lesser harm.

**Considered since.** To exit only if the strangers have a leader fails too, if the old snapshots are a majority of the old voters. To count removed voters as strangers would stop a true hub that has yet to learn of a change.
Neither was built. `init --again` avoids the case, since the hub then refuses its disk at the start.

**Test.** `OtherHistories.KnownBugAHubStopsThoughItsOwnVotersWereReplaced` is expected to fail.

**Since 0.5.0.** With [an id for each start](../starts.md), a hub from before the run was started over refuses its disk, or fails every handshake. What is left needs a start that has forked, which [the manual](../../docs/guarantees.md#what-the-machines-must-do) lists as a limit. Its test is kept for that case.
