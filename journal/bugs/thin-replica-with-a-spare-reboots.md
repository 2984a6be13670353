# With a spare, a replica that rebooted on a thin link still lost all its region's work

**Found by** an independent test of the core.

**How it showed.** On budgets of 4, 4 and 0.35 Mbit/s, none of the thin region's tokens were applied in the 4 minutes after its head's reboot. [Without spares](thin-replica-reboots.md) they were.

**Cause.** With spares, a replica asked for its incarnation only once it voted, so that two heads could not each win one contest and both stop. A vote needs the newest version, which a link that is
left behind never reaches. On a good link, too, the region sealed nothing until it had caught up.

**Fix.** A head also asks if the region's newest grant is its own machine's, since it then displaces nobody, or if its link doesn't follow the run: the leader says that it is left behind,
or the version that it has fetched is too old for any work. Once it has the grant it gets a sketch, though it doesn't serve yet.

**The first fix was too narrow** for a spare that took over on that link. It still had to reach the version that was the newest when its first checkpoint had come, and then that of its grant, with no sketch.
Its work didn't count in 4 and in 7 minutes. In one run since, it counted again after 3.

**Test.** `Restarts.WithSparesAReplicaHandsInWorkBeforeItVotesAgain`.

**Cost.** A spare on such a link now replaces the head before it votes. If the old head then returns it is a spare, and the replica votes only after a recovery.
