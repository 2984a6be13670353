# A returning hub still lacked older entries after 90 s

**Found by** `headwater-sim --kind hubs --voters --seeds 89`, at 6859ce46.

**How it showed.** A former voter returned on an old disk, and caught up from a checkpoint twice. It served and contributed again, but still lacked 8 older entries of the ledger when the simulator's 90 s were up.
It asked each of its four peers in turn, asked for no entry during 49 s, and then waited 16 s for one peer.

**Cause,** from the trace. A request times out after 2 s at first, and on those full links one answer took about 5 s. So within 9 s the hub had asked all four peers for the same 35 entries.
Nothing withdraws a request. The hub's probes and its last request then waited behind about eleven stale answers at each peer. The links carried about what the thinnest budget leaves for old entries.

**Fix.** A peer now has 16 s from the start, which was the most that the limit could grow to, and the time counts from its last answer. Only a peer that has just answered a probe is asked, so the long wait is rarely for a dead one.
Seed 89 passes at 6859ce46 with this change alone. With the 16 s alone it still failed: the links carried 1 to 2 kB/s, and a peer's last answer waited longer than that behind its others.

**Turned down.** Withdrawing a request that has timed out. An answer that takes longer than the limit would then never come.

**Test.** `Fetching.OlderEntriesAreAskedForOnceThoughEachAnswerTakesSeconds`, which fails without either part. `Fetching.OlderEntriesComeFromAnotherPeerIfTheFirstFallsSilent` covers the other side.

**Cost.** A peer that dies in the midst of an answer holds its chapters up for 16 s, where it was 2 s at first.
