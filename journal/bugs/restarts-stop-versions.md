# Versions don't start again while hubs keep restarting (partly open)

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

**Not tried.** An order of succession that no fixed rotation can follow. Holding back the pieces of a delta that the open cut has passed over.
On links a tenth as wide, the main job's slowest version took over 200 s. That was not run again.

**Tests.** `Churn.VersionsStartAgainAfterAnOutageIfNotEveryRestartIsOfTheLeader`. `Churn.KnownBugVersionsStartAgainAfterAnOutage` shows the other two causes, and is expected to fail.
