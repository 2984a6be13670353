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

**What is left.** 3 of 900 seeds still need over 60 s, and `test_a_simulated_stop_on_uneven_links_ends_within_a_minute` is expected to fail for them. Their links are busy throughout:

- With 32 regions and two shards a version takes 10 s. A stop just after an outage needs six, since the outage's deltas get cuts of their own.
- Each hub on a tenth of a link has two deltas and a closing one, and each may arrive alone, and get a version.

**What failed.** With one open cut in place of two, so that the last deltas gather, the same seeds failed, and the mean stop took 7.9 s either way. The simulator's links send a parcel again that is
on the wire, which the mesh doesn't. Without that, three other seeds failed.

**Cost.** A stop may take as long as three versions do on such a link. Each machine goes by its own data, so a stripe that has been done for a minute and four versions' time
doesn't wait for another whose own link is far thinner.
