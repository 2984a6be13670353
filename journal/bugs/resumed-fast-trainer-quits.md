# A resumed fast Trainer made no step

**Found by** an independent test of the PyTorch wrapper.

**How it showed.** A member that had passed its planned epochs was resumed. It made no step, and exited with 0 at the run's step 171 of 200.

**Cause.** Further epochs were added from inside the last planned one, and after the resume no planned one was left.

**Fix.** They are run before the Trainer finalizes, until something asks it to stop.

**Test.** `test_a_fast_trainer_that_resumes_after_its_planned_epochs_trains_to_the_runs_end`.

**Cost.** The epoch's arguments are read from the frame of the Trainer's loop.
