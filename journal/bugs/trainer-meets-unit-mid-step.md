# A Trainer died in a race at the run's start

**Found by** an independent test of the PyTorch wrapper.

**How it showed.** The version that set the run's unit to steps came during the Trainer's `optimizer.step()`, which raised `RefusedError`.

**Cause.** The callback picked its unit before the step, and the library checks it after.

**Fix.** If the library refuses the step, the callback counts it again in the run's unit. Picking later would only have made the window smaller.

**Test.** `test_the_runs_unit_may_be_set_in_the_middle_of_a_step`.

**Cost.** Ranks that learn the unit at different steps offer different counts, so the hub refuses that one update.
