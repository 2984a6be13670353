# A returning hub still lacked older entries after 90 s (open)

**Found by** `headwater-sim --kind hubs --voters --seeds 89`, at 6859ce46.

**How it showed.** A former voter returned on an old disk, and caught up from a checkpoint twice. It served and contributed again, but still lacked 8 older entries of the ledger when the simulator's 90 s were up.
It asked each of its four peers in turn, asked for no entry during 49 s, and then waited 16 s for one peer.

**Cause.** Not found. The answers share the catch-up lane with the checkpoints, so they may have waited behind those. The trace doesn't show that lane's messages.

**Test.** None. Three commits later the seeds were drawn anew, and seeds 1 to 200 pass at b129b651. Another draw may fail the suite.
