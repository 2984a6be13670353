# Versions didn't start again while hubs kept restarting

**Found by** the simulator, and then by an independent test on real hubs. Five regions have links on which a version takes 4 s. After an outage of 25 s, one hub restarts every 9 s.

**How it showed.** In two of three runs, at most one version came in 81 s. Restarts alone, every 7 s, once stalled versions for 58 s.

**Causes.** We logged each cut, and what each hub lacked in each second.

1. A piece kept the place in the queue of the version that it was sealed for. A cut that is made again may take it one version sooner. It then waited behind all of that step's slices, though other slices needed it.
2. Voters come to lead in the order of the cluster file. Restarts in that order strike the leader every time, once they have reached it. An election takes 2 s of each interval.
   With restarts every 7.1 s, the hubs had all slices just as the next leader died. That needs no outage.
3. The outage's own deltas have 8 bits, and take about 20 s. In virtual time, no version comes until each of their hubs has restarted and lost its delta, which takes five or six intervals.

**Fix,** of the first. A piece that is sent for a cut has that cut's place. [A move of shards also cancels the former owner's piece](stop-over-thin-links.md).
In virtual time, with twelve restarts 7.1 s apart in the reverse order, 5 versions now come, and none came before. On overloaded cores, four real runs made 5 to 8 versions, with gaps of 16 to 28 s. A control with no 8 bits made 18, on quieter cores.

**What failed.** We had blamed the 8 bits alone. So we halved the bits of an outage's deltas and step with each abandoned cut, across leaders. That gained one version in virtual time.
Four real runs beside the others made 5 or 6 versions, and one had a gap of 54 s. Deltas that are sealed keep their bits, and a coarse version raises the loss, so that change was dropped.

**The second fix** came from counting each hub's parcels in each second. The outage's cut was long gone, and the cuts after it had the usual bits. But half of each link carried the outage's pieces, which no cut held any more.
They had kept their place in the queue. So the third cause was not the 8 bits as such.

- A delta that the open cuts have passed over now goes behind them in the queue. A hub that is off the beat is exempt, since its delta gets into a cut only once it has arrived.
- Which voter campaigns first now varies with the ballot, so no fixed rotation strikes each new leader. The last leader still comes last.

The table has the longest gap between versions in virtual time, over four seeds. Five hubs restart 7.1 s apart for 64 s, and a version takes 4 s.

| | In the file's order | The same after an outage | In reverse, after an outage |
|---|---|---|---|
| Before | 29 to 51 s | 41 to 59 s | 39 to 59 s |
| Only the succession | 15 to 22 s | 39 to 59 s | 38 to 59 s |
| Only the queue | 29 to 51 s | 19 to 37 s | 16 to 23 s |
| Both | 15 to 22 s | 15 to 23 s | 16 to 22 s |
| Both, and half the bits for each cut that is made again | 15 to 22 s | 17 to 23 s | 15 to 23 s |

The first column is the stall of 58 s that had no outage. Fewer bits again gained nothing.
On real hubs and crowded cores, the finder's script passed twice: 5 and 6 versions came in 81 s, with gaps of 32 and 24 s. Its control made 15 to 18 on the finder's cores.

**What stays.** A cut needs all of its owners, so a version that takes longer than the time between faults can't be made. The outage's own version is such a one, and its deltas are lost as their hubs restart. Their sites are told.

**Tests.** `Churn.VersionsStartAgainAfterAnOutage`, which was expected to fail, `Churn.VersionsGoOnWhileHubsRestartInTheOrderOfTheClusterFile`, and `Churn.VersionsStartAgainAfterAnOutageIfNotEveryRestartIsOfTheLeader`.
Three checks are expected to fail for what stays, all in virtual time:

| Test of `Churn` | It shows | It requires |
|---|---|---|
| `KnownBugNoTwoRestartsInARowPassWithoutAVersion` | A gap of 22 s | Under 14.2 s |
| `KnownBugTheWorkOfAnOutageCountsThoughHubsThenRestart` | 0.19 of the work counts, and 0.98 with no restarts | 0.6 |
| The last check of `VersionsGoOnAndMostWorkCountsWhileEachRegionKeepsLosingWorkers` | 0.73 of the work counts | 0.9 |
