# Some schedules didn't go back with the run

**Found by** tests from the manual, which combined `restore --rewind` and backups with restarts and a dead hub.

**How it showed.**

1. A site loaded its scheduler with `torch.distributed.checkpoint`, after a rewind or in a run from a backup. `catch_up` returned 99, but the scheduler stood
   still at step 430, with a wrong rate.
2. A site's hub was down during a rewind. When the hub returned, the run was at step 600 and the site's schedule at 1,269. A loop that ends by its schedule would end early.

**Cause.**

1. A scheduler learns that the run has gone back by comparing two notes. A distributed checkpoint loads no note into a new scheduler.
2. The clock adds the steps that have no fate yet to the run's. Steps that a restore drops get no fate until a later update does.

**Fix.**

1. The site hands the scheduler the note from its own saved state.
2. At a rewind, the clock takes all of the site's earlier steps as judged. A note also has the count of rewinds, since the run may have passed the step that a cut-off site last saw.

**Tests.** `test_a_scheduler_of_a_distributed_checkpoint_goes_back_with_the_run`, `test_steps_that_a_site_made_alone_before_a_rewind_dont_put_it_ahead` and
`test_a_scheduler_goes_back_though_the_run_has_passed_the_step_that_its_site_last_saw`.
