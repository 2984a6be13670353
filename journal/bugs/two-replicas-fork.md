# Two replicas with spares could choose two histories

**Found by** an independent test of agreement. The design had listed the case as a limit.

**How it showed.** One partition put each region's head beside the other region's spare. Both pairs advanced, and 65 version numbers had two
digests. One takeover and then one lost disk forked 28 versions too: the empty head recovered from the replaced one.

**Cause.** With two replicas a takeover needs one reply, so two takeovers' quorums needn't meet. Both checkers hid that. The simulator
limited takeovers unless there were more than two replicas, and `takeover.pml` asked for a majority where the code asks for at most `N - 1`.
With the exemption gone and a fault that puts each spare across a partition from its head, 7 of 3,000 seeds failed. The corrected model fails in 419 states.

**Fix.** With two replicas, no spare takes a replica's stripe 0. `Recovery` announces only on machine 0, which is what makes it safe, and
`Placement` doesn't try. A spare that an earlier release made the head may go on. Until its stripe is back on machine 0, that region still has two possible heads.

An independent test found that the first fix stalled a stored run in which machine 0 held a worker's stripe, once the head's disk was replaced.
Machine 0 now leaves that stripe to a spare when stripe 0 is vacant.

**Not taken.** Letting one of the two regions keep its takeovers leaves the second fork above.

**Tests.** `Recovery.WithTwoReplicas...`, `Placement.WhereTheHeadMayNotMove...`, `sim.spares.*`, `spec.two_replicas` and `spec.fails_with_ANY_HEAD`.

**Cost.** With two replicas, a dead head stops versions until its machine is restarted or replaced. Workers are still replaced.
