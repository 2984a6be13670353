# A second phase skipped as many steps as its checkpoint had made

**Found by** annealing from a backup, with `start_step` and a Trainer checkpoint. The bug needs no backup.

**How it showed.** A phase of 20 steps that resumed a checkpoint of step 10 made only 10 steps. With a checkpoint of step 30, the job raised that it had already ended.

**Cause.** A scheduler's state has a note of its lead, with the `start` that it followed. A note with another `start` was treated like no note.
The scheduler then looked like one that was trained before it joined the run, and so kept its count as a lead.

**Fix.** A note with another `start` shows that the count belongs to another phase. Such a scheduler gets no lead, and is replayed from its step 0, as after a rewind.
The rule is in `catch_up`, so it also serves loops without a Trainer. A checkpoint from outside any run has no note, and keeps its lead.
A warning in the manual came first, and left the wrong result in place.

**Test.** `test_a_second_phase_makes_all_its_steps_from_a_checkpoint_of_the_first` checks the rate of every step.
