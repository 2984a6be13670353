# With Accelerate and DeepSpeed, a schedule ran once for each rank

**Found by** an independent test of the clients.

**How it showed.** With two ranks, the rate was zero at step 20 of 40. A scheduler from DeepSpeed's configuration was refused.

**Cause.** Accelerate's `DeepSpeedSchedulerWrapper` inherits the attributes of a wrapper that steps once for each process. But its own step does nothing, and the engine steps the inner scheduler once.

**Fix.** `schedule_of` takes the inner scheduler.

**Test.** `test_accelerates_wrapper_for_deepspeed_makes_one_step_for_all_processes`.
