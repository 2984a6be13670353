# With one optimizer for each task, several iterations count as one step (partly open)

**Found by** an independent test of the clients. Each iteration stepped one task's optimizer, and 200 iterations were booked as 120 steps. All of the work reached the run.

**Cause.** A site's step is one pass through its optimizers, in which [any may sit out](optimizer-sitting-out.md). Two tasks in turn make the same calls as one iteration of a GAN.

**Fix.** A loop whose schedule follows the run calls `catch_up` before each iteration. If an optimizer has stepped between two calls with the same schedulers, and no step was counted, that iteration counts as one.
Calls without a scheduler don't tell, since a GAN may ask for the step once for each optimizer.

**Test.** `test_catching_up_tells_one_iteration_from_the_next`.

**Cost.** A GAN that moves the same schedulers before each of its optimizers counts two steps an iteration.

**What is left.** Without that call no rule can do: `test_iterations_that_each_step_one_tasks_optimizer_are_all_counted`, which is expected to fail, makes the calls of
the case `abc` of `test_an_optimizer_that_sits_out_adds_no_steps` with one optimizer fewer, and wants a step for each where that wants one for all.
