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

The simulator still allows a stop 60 s, so `--uneven` fails a seed now and then whose stop takes longer. `test_a_simulated_stop_on_uneven_links_ends_within_a_minute` has four, and is expected to fail.
They took 61 to 146 s, where the bytes of four versions need 13 to 46 s. Why they take so much longer wasn't traced.

**Such stops do end.** With budgets lowered to 0.25, 0.4 and 0.6 Mbit/s, a stop of all hubs took 175, 112 and 69 s, for three to five versions, and no receipted update was lost.
Seeds 304 and 40050 stand still for 30 s, while a hub that is behind fetches versions before it sends its closing delta. In a trial that let it send at once, both passed. That is not in this release.

**Cost.** A stop may take as long as three versions do on such a link. Each machine goes by its own data, so a stripe that has been done for a minute and four versions' time
doesn't wait for another whose own link is far thinner.
