# A rank aborted at its exit with "terminate called without an active exception" (torch's)

**Found by** a rerun of an independent test of pipelines. It showed again in one more rerun, on a crowded machine, after `leave` had succeeded.

**Ruled out as ours.** A program with no Headwater made one `all_gather` on two Gloo ranks, and ended. One of 100 such pairs aborted with the same words.
The stack was in `ProcessGroupGloo::runLoop`. That thread dropped the last reference to a tensor while Python was ending, and Python ended the thread inside a destructor.

**What helps.** Call `torch.distributed.destroy_process_group()` before the program ends, as the examples do. The test's script didn't. We changed nothing, so there is no test.
