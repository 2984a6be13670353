# A loader's workers stayed for ever after a SIGTERM had ended the job

**Found by** an independent test of the clients' fixes, one of which caused it. No release had it.

**How it showed.** A loop with no handler died of a signal to its group. Both workers lived on, deaf to SIGTERM, and kept their memory and the job's stdout. They had over 64 KB of batches ready that weren't tensors.

**Cause.** [Shielded workers](sigterm-kills-loader-workers.md) relied on torch's watchdog. After that, a worker waits at its exit for its queue's feeder, which is stuck on a full pipe.

**Fix.** A thread in each worker ends it with the loop.

**Test.** `test_the_workers_end_with_a_loop_that_dies_of_the_signal`.

**Cost.** One idle thread in each worker.
