# A job's SIGTERM killed the loader's workers, so the loop neither saved nor left

**Found by** an independent test of deployment.

**How it showed.** With `num_workers=2`, Slurm's warning ended the loop with "DataLoader worker is killed by signal", in the middle of its checkpoint.

**Cause.** `scancel` signals every process of the step. Torch's workers die of that, and torch then raises in the loop, wherever the loop is.

**Options turned down.**

- Signalling only the step's first process mends the time limit alone. A preemption signals the whole step, and `torchrun` signals each rank's whole process group. A command that is a shell script would also keep the signal from its trainer.
- Ignoring SIGTERM in the workers would hang the program's end, where `multiprocessing` terminates and joins them.

**Fix.** Once a process has joined a run, its new workers obey SIGTERM only from that process. Torch's own handler already looks at the sender, to choose an exit code.

**Test.** `test_a_loaders_workers_outlive_a_signal_to_the_whole_job`, with forked and spawned workers. Its first draft failed with the fix, because the loop sent the signal itself.

**What a test of the fix found.** We had trusted torch's watchdog to end the workers of a loop that dies of the signal. But a worker with a pipe full of text then waits for ever, and was now deaf to SIGTERM.
A thread in each worker now ends it with the loop: `test_the_workers_end_with_a_loop_that_dies_of_the_signal`. The first fix also missed torchdata, which has a loop of its own for workers.

**Cost.** One idle thread in each worker. Workers that started before `join`, and spawned workers of torchdata, are not covered.
