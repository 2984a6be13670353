# A worker that came back late dropped work that had receipts

**Found by** an independent test of rolling restarts, twice.

**How it showed.** A region's machines were stopped cleanly, and one worker started after the rest. A spare took its stripe, and the worker then won it back.
With the worker 8 s late, three receipted updates were `refused_closed`. Once that was mended, with the worker 20 s late, 23 to 45 were `refused_stale` in 5 of 8 runs.

**Causes.** There were four.

1. A head asked for an incarnation as soon as it voted, but its machines' claims rise only once the hub serves. In between, the returning machine outranks the spare.
2. A head with spares couldn't know what another machine had shown, so it served only from the newest version. It fetched for 6 to 9 s more, while its sites' work passed
   the oldest age. Without spares it serves at once, from where it was. The first fix had made the grant wait for this too.
3. The swap was the hub's second start, so the leader took it for a crash loop, and left it no room to catch up for 10 s.
4. With no spare running, 3 to 7 updates were still lost. The hub was away for over 8 S + 7 versions, so that work had to be refused. But the regional tier judged age by the version that
   it held, not by the run's. It gave receipts for updates from version 9 while its ledger was at 55, and `leave` would have called them handed in.

**Fixes.** With spares, a head asks for no incarnation until its stripes have the version that it must serve. A machine shows versions only while the region's newest grant is its own,
and a nonce names its machine. So the ledger bounds what the others have shown, and a head that nobody replaced goes on from where it was. A restart while a spare fetches is no second failure.
The regional tier is told the run's newest version. It refuses an update that is too old for that, which would take its delta's other work with it.
A delta with work of over half the oldest age gets no receipts until its verdict, and if that is `refused_stale`, its sites get refusals.

**Tests.** `Restarts.WithSparesAHubGivesNoReceiptsUntilItHasFetchedItsStripes`, `Restarts.AHubWithIdleSparesServesAgainFromWhereItWas` and
`Coordinator.ARestartWhileASpareFetchesIsNoSecondFailure`. For the fourth, `test_a_hub_that_was_stopped_for_too_many_versions_confirms_no_stale_work`,
`ReceiptBook.HoldsThoseOfADeltaWithOldWorkAndAllAfterThemUntilItsVerdict` and `OpenDeltaTest.WorkThatIsTooOldForTheRunDoesNotJoinThatOfARegionThatIsBehind`. The simulator checks that no hub serves an older version than its region has had.

**Wrong guess.** A later commit was suspected. The script passes whenever the spare has its stripe within the 20 s, which is what varied.

**Cost.** A spare that becomes the head serves once it has its grant, which is one ledger entry later. In a region that is over 4 S + 3 versions behind, receipts and `leave` wait for a verdict.

**What is left.** A region that is away for over 8 S + 7 versions loses its oldest work, as P3 requires, though that now has no receipts. In this script that is about 20 s.
The script passed 22 of 22 runs, but its spare was whole in time in all those that were read. A copy that makes the worker win its stripe back after 20 s lost 13 to 18 updates in 4 of 4 runs
without the third fix, and none in 2 with it. With no spare running, it lost receipted updates in 5 of 7 runs before the fourth.
[The rounds that the spare made](returning-worker-drops-rounds.md) were another bug.
