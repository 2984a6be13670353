# Members that shared a checkpoint drew the same random numbers

**Found by** an independent test of the PyTorch wrapper.

**How it showed.** Two members resumed from one checkpoint, and had the same batch and the same dropout in 40 of 40 steps.

**Cause.** The Trainer loads the checkpoint's generators after the callback has seeded them.

**Fix.** The checkpoint notes the site's seed. Its generators are loaded only by the site that saved them.

**Tests.** `test_members_that_resume_from_one_checkpoint_draw_other_numbers` and `test_a_resumed_job_goes_on_with_its_own_random_numbers`.

**Cost.** None.
