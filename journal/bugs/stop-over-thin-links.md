# A stop over very thin links ran out of time, and lost unjudged work

**Found by** a sweep of the simulator: `headwater-sim --uneven --seeds 710063`.

**How it showed.** Twenty hubs were stopped at once, and needed 73 s where `serve` allowed 60. Work that was unjudged by then was refused. With real
processes, a hub whose budget had just fallen to 0.5 Mbit/s gave up after about a minute, while its last delta was on its way.

**Cause.** The limit was 60 s and four times the gap between the last two versions. That gap says nothing of a version that is slower than those before it.

**Fix.** No rule can be quicker than the link, so the stop now waits for it: its time runs only while the machine sends and receives no bulk data. Data stops
counting once 8 S + 7 versions have passed, since the work is then too old for any. `--stop-s` and SIGINT end it as before.

**The fix made a hang,** which an independent test found. With one replica dead and another's disk full, one version was cut again every 5.5 s, data kept moving, and the stop never ended. So data also stops counting
after five tries at one version, and after an hour.

**Tests.** `test_a_stop_waits_for_as_long_as_its_data_moves`, `StopLimit.*` and `Stops.AHubWhoseMajorityNeedsAVeryThinLinkEndsWithItsWorkJudged`.

**Such stops do end.** With budgets lowered to 0.25, 0.4 and 0.6 Mbit/s, a stop of all hubs took 175, 112 and 69 s, for three to five versions, and no receipted update was lost.

**Two needless waits** made 7 of 900 uneven seeds pass the simulator's 60 s. A hub that was behind fetched versions for 30 s before it sent its closing delta, which doesn't depend on them. And the
closing version didn't wait for the work of a hub that was far behind, so another followed each of its deltas. Both are gone (`ClosingStage.*`).

**CI then failed.** `sim.uneven` said "a hub took too long to stop" at seed 9, once an extra round of messages in [another fix](frozen-hub-confirms-stale-work.md) had drawn all seeds anew.
That stop took 102 s, for six versions: one region had three deltas left, the others two of an outage, which get cuts of their own, and then came the closing one. No gathering could make them fewer. But with 32 regions and two shards,
each owner sent every step to 31 hubs, for 7 s or more, while 30 links idled.

**Two more waits are gone.**

- While any hub stops, and the owners need four times as long for a version as a typical hub needs to fetch it, only replicas and owners get slices. Those queued for other hubs are dropped, and these fetch the steps from anyone.
  That takes a model of few shards, or few hubs that may own them.
- When all hubs stop, the closing version waits up to 20 s for every live hub's closing delta. Before, each that came late got a closing version of its own.

| Uneven seeds 1 to 2,700 | Stops | Over 60 s | Over 30 s | Mean | Worst | Seed 9 |
|---|---|---|---|---|---|---|
| Before | 1,293 | 16 | 61 | 9.1 s | 102.5 s | 102.5 s |
| After | 1,301 | 2 | 39 | 8.1 s | 69 s | 55.5 s |

Seed 9 is the same run up to its stop, and needs both changes: with either alone it takes over 70 s. Seeds whose faults include a stop may be other runs. With the first change held back until the measured stop, so that all runs are the same,
5 of the first 900 seeds were over 60 s before and none after, and as many hubs ended without the last version. The threshold and the 20 s were chosen on those seeds.

**Their tests.** `sim.uneven`, `ThinStopTest.*`, `CutPolicyTest.OnlyInAStopThatFewOwnersHoldUpDoesAHubWithoutAVoteFetch`, and
`test_a_simulated_stop_on_uneven_links_ends_within_a_minute`, which was expected to fail. `Stops.HubsThatGetNoSlicesEndWithTheLastVersion` passes with or without them.

**What is left.** A rare stop still takes over a minute. Seeds 1346 and 2408 needed 65 and 69 s. In the first, hubs that were behind took up to 24 s for each of their last deltas.
In the second, three versions were cut again because an owner held them up. Since closing deltas are gone, both seeds stop in time, and 3 of the first 3,000 do not: 396, 2281 and 2964.
Any change to the hubs gives a seed another run, so no seed is its test. `Stops.KnownBugAVeryThinVoterHoldsUpNoStopForMinutes` shows the plainest case, in which the link itself needs that long.

**What failed.** With one open cut in place of two, so that the last deltas gather, the same seeds failed, and the mean stop took 7.9 s either way. Sending slices to replicas first left seed 9 at 87 s or more, and at 66 s if the rest were also dropped once
the version was chosen. The simulator's links send a parcel again that is on the wire, which the mesh doesn't. Without that, seed 9 still took 83 s, and the simulator is unchanged.

**Cost.** A stop may take as long as three versions do on such a link. Each machine goes by its own data, so a stripe that has been done for a minute and four versions' time
doesn't wait for another whose own link is far thinner. If all hubs stop and one's closing delta is slow, the closing version comes up to 20 s later, which a short `--stop-s` may not wait for. Agendas have a new field, which earlier releases ignore.

**Why one seed of `sim.uneven` took 55.5 of its 60 s.** At 2d58fcf, seed 9 stops all of 32 hubs, some on links of a tenth. Their work was judged after 29 s. Closing deltas then took 16 s,
and the thinnest hubs needed 10 s more to fetch that version. The next slowest of the 25 stops in CI's seeds took 24 s, and the median 6 s.

**Why seed 582 once took over 60 s.** It did so in a draft of a13c20fc, which was rebuilt to read the trace. Eight hubs vote, and hubs 1, 5 and 6 have links of 230 bytes a second, a tenth of the best.
At 75 s, hubs 3, 4 and 5 are asked to stop. The first two are gone at 87 s, so a majority now needs two of the thin hubs, which are four versions or more behind.
Hub 6 has caught up at 114 s, and hub 5 at 123 s, when the next entry is chosen at once. Version 7 follows at 132 s, but hub 5's last delta is meant for version 8, and time is up at 135 s.
So this is the known slow stop, by way of another known issue: the majority comes to need a voter that a thin link has left behind. The trace ends there, and doesn't show that delta's verdict.
In a13c20fc itself the seed is another run, in which all hubs stop in 35.7 s, so it is an ordinary test again.

**Why seed 2281 took over 60 s at f12d6084.** Twenty hubs stop, and the thinnest has three deltas of three pieces left. Each piece takes its link 1.2 s, and there were two other costs.

- Hubs report their stop one by one, so the shards moved several times within a second. Pieces stayed queued for former owners, and hubs with an old agenda asked for more. Nine pieces took 23 sends.
  A move now cancels that shard's piece, and a former owner's request is ignored (`ScatterTest.*`).
- The hub spent over 30 s on four shards of a checkpoint that other hubs asked for. That is mostly the simulator's doing: its links give catching up a fifth of the parcels, whole, where the mesh gives it 15% of the bytes. The simulator is unchanged in that.

After that change, one of 660 uneven seeds (3084) still took over 60 s to stop. It is [the majority that needs a thin voter](majority-needs-a-thin-replica.md), traced at 0e3087e1.
Three of eight voters stop at once, so the majority needs both of two voters that are about 20 versions behind. Their links take 845 bytes a second, and they lack over 50 KB each.
Meanwhile the leader blames sound owners and makes the cut again three times, which sends those voters about 8 KB more. At 87b908f6 or just before, seeds 3001 to 4000 all passed.
