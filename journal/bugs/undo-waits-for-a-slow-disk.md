# With a slow disk in a bare majority, the undo of a restore waited for minutes

**Found by** an independent test of the operator's tools, once, and then repeated.

**How it showed.** One of three replicas is down, and each `fsync` of another takes 200 ms. A restore took 6 s. Undoing it, and each undo in turn, took 25, 34, 38 and 63 s, and up to 96 s if the slow hub was asked.
Once, a version that was stored already waited over 100 s. Versions went on meanwhile, and nothing was lost.

**A wrong guess.** We blamed the order of checkpoints, since periodic ones went before kept ones. With turns among them, an undo still took over 60 s. Its checkpoint was the only one being written, and was half done after 30 s.

**Cause.** A checkpoint is a chain of up to some hundred small jobs, and the control thread starts each when the last has ended. On a slow disk, that thread goes from one write of the journal to the next.
So each job waited for a write. The read that checks a checkpoint before a restore is such a chain too, which fits the long wait for a stored version.

**Fix.** When a job's end has waited over 50 ms for that thread, jobs have the thread for a quarter of that time, and at most 200 ms (`hub/job_ends.h`).
Protected, periodic and other kept checkpoints also take turns, since a disk that always has a periodic one due would never write the others. Three undos then took 9.9, 8.5 and 8.4 s, and the restore before them 7.2 s.

**Test.** `test_an_undo_does_not_wait_long_for_a_slow_disk_in_a_bare_majority`, which was expected to fail. No test needs the turns among checkpoints.

**Cost.** A hub whose writes take over 50 ms votes up to a quarter more slowly.

**What is left.** At 400 ms the command was often seen to fail at once, since it gives the majority only 4 s to confirm the ledger. That was not tried again.
