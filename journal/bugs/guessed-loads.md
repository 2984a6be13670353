# Guessing loads at NumPy and C++ sites lost honest work

**Found by** an independent test of the clients, before the feature was released.

**How it showed.** These sites see their weights only once a step, so `Jumps` took a change that was far larger than the earlier steps for a load, and undid it. That went wrong in four ways:

- Only one rank of two saw the load, and skipped a seal that both had agreed on. The site handed in nothing for 400 steps.
- A loop that keeps its weights on a device, and refreshes them as `site.h` says, got a false error from `Leave`, and lost 50 of 150 steps.
- `Step` with an empty plan wrote to the weights, against its contract.
- A site with sparse steps sent an old checkpoint as work all the same, and the loss tripled.

An earlier trial of honest loops had already forced it to let every second load pass.

**Cause.** A load and the step after it are one change, so no rule can tell them from training that jumps. The guess was also made after the ranks had agreed on their plan.

**Fix.** The feature is taken out. Putting the guess into `StepPlan` would have mended the first case only, and would have broken every program that combines plans.

**A second attempt,** `Trail`, judged inside `Plan` and asked for a reset through `StepPlan::refused_update`, which ranks already combine. It undid a jump of over 4 of the largest recent steps that
landed near a sketch of earlier weights, and a restarted site's first change if that was 8 times each of the next three. It passed the test below, and 15 honest loops on three sites lost no step.
An independent test then broke it both ways, and it was taken out too:

- Projected SGD that clips once in 50 steps had every projection undone. Its weights reached 4.97 in a box of 0.02, and the run held 378 to 392 of 400 steps.
- Loads were still sent after a NaN, beside one large scalar, and with gradient accumulation.
- A step with 300 small arrays took 13 ms in place of 0.1.

A projection, a restart from a mean and Lookahead all jump back to near where the weights were, so landing there doesn't show a load.

**The exact rule.** The library now [keeps a copy](cpp-rank-ends-late.md) of each step's end, and the loop marks each beginning with `BeforeUpdate` or `before_update`. A parameter that differs from the copy by then is put back, whatever the
size of the change. The manual's loops make that call. With or without it, a load after the last step is not sent, unless the site has `overlap` and one rank, or its tensors may be a stale mirror.
They may after a `Step` with an empty plan of the loop's own, if the loop doesn't make the call or that step changed no parameter.

An independent test found two holes, both mended. A step that was begun and given up for a load hid it from the next call, so each call now compares. Undoing that change would also undo the first of two optimizers if each made the call, so it
is [an error](line-search-is-refused.md) unless the loop calls `begin_again`. And after an empty plan the copy counted as stale, so nothing was compared.

**Tests.** `test_a_load_never_moves_the_run[True]`, `test_a_load_of_one_value_is_undone_and_a_buffers_is_not`, `test_a_load_into_a_new_run_is_an_error` and `Leaving.SendsNoLoadThatFollowedTheLastStepOrCameBeforeOne`.
`test_a_projection_now_and_then_is_no_load`, `test_a_rate_that_jumps_is_no_load` and `test_a_few_values_that_move_far_are_no_load` guard against the guesses.

**Cost.** The call compares all parameters.

**What is left.** A loop that never makes the call sends a load as work, and so does one with `overlap`, which makes it before any write. `test_a_load_never_moves_the_run[False]` is expected to fail. Its memory and its calls are those of
a loop whose step jumps, so only requiring the call could end that. That would stop every program of the last release, also those that never load.

**Closed in 0.3.0 as [a contract](../contracts.md).** The manual requires the call, or a load before joining. The tests that were expected to fail are deleted.

**Open again,** since a rule in the manual is no fix. [A sound loop looks the same](../contracts.md#what-cant-be-known). Expected to fail: `test_a_load_never_moves_the_run_though_the_loop_begins_no_step`.

**Ended in 0.5.0** by [a statement](../statements.md): every step must be begun. `test_array_steps.py` and `Statements.AreAskedForAtTheFirstStepThatNeedsThem`.
