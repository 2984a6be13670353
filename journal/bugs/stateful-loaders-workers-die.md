# A `StatefulDataLoader`'s workers died of the job's SIGTERM

**Found by** an independent test of [the fix for plain loaders](sigterm-kills-loader-workers.md).

**How it showed.** The loop got "DataLoader worker is killed by signal", and neither saved nor left. torchtitan's loader is of this kind.

**Cause.** The site shielded only torch's loop for workers, and torchdata has its own.

**Fix.** The site shields that one too.

**What is left.** Workers that torchdata spawns, and does not fork, are not covered.

**Test.** `test_a_loaders_workers_outlive_a_signal_to_the_whole_job`, in its stateful case.
