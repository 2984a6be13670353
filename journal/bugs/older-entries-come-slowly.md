# A returning hub still lacked older entries after 90 s (open)

**Found by** `headwater-sim --kind hubs --voters --seeds 89`, at 6859ce46.

**How it showed.** A former voter returned on an old disk, and caught up from a checkpoint twice. It served and contributed again, but still lacked 8 older entries of the ledger when the simulator's 90 s were up.
It asked each of its four peers in turn, asked for no entry during 49 s, and then waited 16 s for one peer.

**Cause,** from the trace. A request times out after 2 s at first, and on those full links one answer took about 5 s. So within 9 s the hub had asked all four peers for the same 35 entries.
Nothing withdraws a request. The hub's probes and its last request then waited behind about eleven stale answers at each peer. The links carried about what the thinnest budget leaves for old entries.

**Left to try.** Withdraw a request that has timed out, as the fetcher of shards does. Counting the time from a peer's last answer would not do, since three peers were asked before any answer came.

**Test.** None. Three commits later the seeds were drawn anew, and seeds 1 to 200 pass at b129b651. Another draw may fail the suite.
