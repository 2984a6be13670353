# With one optimizer for each task, several iterations count as one step (open)

**Found by** an independent test of the clients. Each iteration stepped one task's optimizer, and 200 iterations were booked as 120 steps. All of the work reached the run.

**Cause.** A site's step is one pass through its optimizers, in which [any may sit out](optimizer-sitting-out.md).

**Why it stays.** A loop over two tasks makes a forward pass, a backward pass and a step for one optimizer, and then the same for the other. So does one iteration of a GAN, or of an actor and a critic that share an encoder.
The wrapper sees the same calls, and the right counts differ. Nothing was built.

**How to avoid it.** Use one optimizer. It skips the parameters that have no gradient.

**Test,** expected to fail: `test_iterations_that_each_step_one_tasks_optimizer_are_all_counted`.
