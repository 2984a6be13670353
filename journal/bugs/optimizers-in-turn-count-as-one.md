# With one optimizer for each task, several iterations count as one step

**Found by** an independent test of the clients. Each iteration stepped one task's optimizer, and 200 iterations were booked as 120 steps. All of the work reached the run.

**Cause.** A site's step is one pass through its optimizers, in which [any may sit out](optimizer-sitting-out.md).

**Why it stays.** A loop over two tasks makes a forward pass, a backward pass and a step for one optimizer, and then the same for the other. So does one iteration of a GAN, or of an actor and a critic that share an encoder.
The wrapper sees the same calls, and the right counts differ.

**What failed.** An iteration between two calls of `catch_up` was counted as a step if it had none yet. But where optimizers sit out at random, other iterations already count twice, and the short ones had offset that.
An independent test of that fix got 461 steps for 400 iterations, where the release before had 420. It was undone, and the bug is open again. `test_catching_up_adds_no_steps_where_optimizers_sit_out` guards that use.

**How to avoid it.** Use one optimizer. It skips the parameters that have no gradient.

**Tests,** expected to fail: `test_catching_up_tells_one_iteration_from_the_next` and `test_iterations_that_each_step_one_tasks_optimizer_are_all_counted`.

**Closed in 0.3.0 as [a contract](../contracts.md).** A step is one pass through the optimizers. The tests that were expected to fail are deleted.

**Open again,** since a rule in the manual is no fix. [A sound loop looks the same](../contracts.md#what-cant-be-known). Expected to fail: `test_iterations_that_each_step_one_tasks_optimizer_are_all_counted`.

**Ended in 0.5.0** by [a statement](../statements.md): such a loop needs `site.training`. `test_iterations_with_a_pass_for_each_optimizer_are_counted_by_their_blocks`.
