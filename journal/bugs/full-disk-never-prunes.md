# A hub whose own payloads filled its disk never freed any

**Found by** an independent test of history, on a small tmpfs.

**How it showed.** Pins filled one hub's disk. 40 s after all were unpinned, it was at version 98 of 656, with 0 bytes free.

**Cause.** With no room, the journal's write is retried for ever, on the thread that would learn of the unpins and prune.

**Fix.** After each shard the store checks the free space, and takes the shard back unless a 32nd of the disk, or 256 MiB, is left. Steps must also
leave one checkpoint's size, since only a checkpoint frees steps. A first try with the journal's reserve alone failed 3 of 5 runs.

A full disk then no longer blocks the journal, which was all that `/healthz` watched. So failures that last for 5 s in one folder now count too, there and in `status`'s votes.

**Tests.** `FullDiskTest.*`, on a fake disk that now has a capacity, and `test_a_disk_that_refuses_only_payloads_is_unhealthy_until_it_takes_them`.

**Cost.** One `fstatvfs` for each shard. `plan` counts one more checkpoint, and the reserve.
