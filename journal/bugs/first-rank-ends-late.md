# The last work was dropped if one rank took a minute to save

**Found by** an independent test of the PyTorch wrapper.

**How it showed.** In a DDP job, rank 0 alone spent over a minute after the loop. Rank 1 waited 60 s at its exit and gave up, and rank 0 then waited 60 s more. The run held 5 of 8 steps.

**Cause.** Each rank sealed its last part only at its own exit, by when the other's was gone.

**Fix.** A rank hears when [a peer has offered](ranks-deadlock-after-restart.md). If it has steps but no part, and its loop stays outside the library for 3 to 6 s, a thread seals the wrapper's kept copy. The rank stays
joined for its own `leave`. With nothing unsent, a rank [no longer waits](rank-waits-out-its-leave.md) for the others at all.

**Test.** `test_a_rank_that_is_busy_after_the_loop_hands_in_its_part_when_another_leaves`.

**What failed.** Waiting for as long as the peers are connected would hang a job whose rank calls `sys.exit(1)` while the others are in a collective.

**Cost.** One thread in each rank of a site of several. C++ ranks have [a page of their own](cpp-rank-ends-late.md). This has not run on a GPU.
