# With a slow disk in a bare majority, the undo of a restore waits for minutes (open)

**Found by** an independent test of the operator's tools, once, and then repeated.

**How it shows.** One of three replicas is down, and each `fsync` of another takes 200 ms. A restore took 6 s. Undoing it, and each undo in turn, took 25, 34, 38 and 63 s, and up to 96 s if the slow hub was asked.
Versions go on meanwhile, and nothing is lost. At 400 ms the command often fails at once, since it gives the majority only 4 s to confirm the ledger.

**Cause.** A version can be restored only once a majority has its checkpoint, so the slow disk must write the undo's. By the code, the steps of new versions share that disk, and periodic checkpoints go before kept ones.
That was not traced in a run. Once, a version that was stored already still waited over 100 s, which is unexplained.

**Not tried.** Writing the undo's checkpoint first, which would delay the checkpoints that let a hub prune. Meanwhile, bring the third replica back.

**Test.** `test_an_undo_does_not_wait_long_for_a_slow_disk_in_a_bare_majority` is expected to fail.
