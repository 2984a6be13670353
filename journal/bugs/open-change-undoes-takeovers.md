# A demotion that was open during two takeovers stopped the run for good (partly open)

**Found by** the simulator, as a wait. An independent test of the core showed on real hubs that the wait never ends.

**How it showed.** Of five voters with spares, one had a full disk, and two heads died just before `demote`. The change stayed open until the spares had taken over, and it named the dead heads.
Both spares stepped down for 26 s, and then counted as empty disks among four voters. Neither could recover.

**Cause.** The leader proposed a change that it should have held back. It took the dead hubs for live: a hub stays so for 1.8 s, and that clock stops while the leader hears no majority.
No takeover is needed for harm. Two dead voters of five leave a majority, and a demotion of a third takes it away.

**Fix.** Once nothing else is in a change's way, the leader revises its agenda, and proposes only when majorities of both the old and the new voters have answered that revision, with working disks.
Such a change is chosen within a round trip, and enough seated heads are alive for any spare to recover from.
A seat also carries the tenure that the leader knew. A head with a later epoch still counts as an empty disk, but recovers at once instead of stepping down.

**Not taken.** To let the spare keep its seat. The named head may only be paused, learn the change, and vote beside it. Carrying tenures into the new set might fence that head,
but doesn't help a spare that hasn't finished when the change is chosen.

**Tests.** `VoterChangerTest.NoChangeCountsOnAHubThatDiedJustBeforeTheWish`, `Seats.ASpareThatTookOverDuringAChangeStaysAndVotesAgain`, and the simulator, where voters now die just as a demotion is asked for.
That stage first failed 14 of 3,000 seeds of agreement alone. The simulator's bare hub kept a wish for ever, where a real one keeps it for 2 s, and granted it just as the next stage killed two hubs. That is the case below.

A planned stop beside a change also lost the spare's first rounds, as an independent test showed. This fix ended that, and [stops now take turns with changes](handovers-at-a-planned-stop.md).

**Cost.** A change holds versions back for up to 0.6 s and a round trip longer.

**What is left.** Heads can still die after they have answered, and before the change is chosen. If they are half of the new voters, their spares can't recover. Take four voters, and two runs:

1. The heads of c and d are dead. Their spares hear the heads of a and b.
2. The heads of c and d are alive behind a partition. So are the spares of a and b, which have lost their own heads.

The spares of c and d get the same messages in both. If they recover in the first, then both sides do in the second, and each has a majority (`SMALL_CLAIM` in `spec/takeover.pml`).
That doesn't cover spares that had finished among the old voters. For those we tried in Spin to carry tenures: each hub keeps what it knew of the takeovers, and such a spare enters as a restarted disk (`CARRY_TENURES` in `spec/seats.pml`).
That holds with no lost disk, but one old disk forks the run, long after both spares have recovered. The demoted voter may have been a witness of both claims, so neither named head knows of the other's replacement.
A voter without spares recovers from those two, and the three are a majority. Today's rule holds through four such restarts, so we kept the stall.
An operator who knows that a head is gone can take that region's spares out of the cluster file. A new machine then recovers from the two sound voters.
`Seats.KnownBugHalfOfTheNewVotersMayLoseTheirHeadsWhileAChangeIsOpen` has the bug and that way out.
