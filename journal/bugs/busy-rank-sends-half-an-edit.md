# A last edit went into the model for only one rank's values

**Found by** an independent test of the clients. The first rank saved for 6 s after the last step, and then both ranks made an edit and left. The export had the edit in 256 of 512 values. One `leave` succeeded, and the other said that the edit was in no version.

**Cause.** Each rank decided alone, at `leave`, whether to add the edit to its last steps. The busy rank's part had been handed in before its edit. A load or a cast on one rank after the edit did the same.

**Fix.** Ranks vote at the start of `site.editing()` on whether any has loaded weights, and copy the weights at its end. No rank can leave before all are in the block, and nothing is handed in while one is in it. `leave` no longer reads an edit.
Each vote now says how many numbers it has, so a rank whose block meets another's step gets an error.

**Considered.** Naming the edit in the offer would let the hub refuse such an update whole. That loses the last steps of a sound job.

**Tests.** `test_a_last_edit_is_whole_though_one_rank_is_late_to_it_and_then_loads`, `test_an_edit_that_only_one_rank_announces_is_named` and `test_drawn_loops.py`.

**Cost.** A vote and a pass over the weights for each block. On a device, the block also waits for the last seal. A loop that enters the block on only some ranks, against the manual, now fails or hangs.
