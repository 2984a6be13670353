# FTRL undid every merge, and wasn't refused

**Found by** an independent test of about 115 optimizers. With pytorch_optimizer's FTRL, a tenth of a change to the weights survived the next step.

**Cause.** It computes the weights from two sums. The wrapper looks only for state that is near the weights, and neither sum is.

**Fix.** An optimizer whose class, or a base of it, has a name that begins with FTRL is refused at its first step, before anything is sent.

**What failed.** Two miniatures of any optimizer that isn't torch's own made one step from different weights, and it was refused if they arrived at the same place. That caught FTRL under any name, and DAdaptAdaGrad.
But an independent test of that fix showed that a miniature's `step` reaches the script's real objects through globals and closures. A scheduler was at 212 after 20 steps, and the rate was 0, with no word.
It was undone, so the bug is open again for other names, DAdaptAdaGrad among them. `test_an_optimizers_step_may_also_step_the_scripts_scheduler` guards that use.

**Considered.** Watching whether steps take merges back can't tell FTRL from an honest solver that converges in one step.

**Test.** `test_an_optimizer_that_computes_the_weights_from_its_sums_is_stopped`. It cost nothing. One that does the same under another name still passes,
as `test_such_an_optimizer_is_stopped_or_keeps_merges_under_any_name` shows. That test is expected to fail.

**Closed in 0.3.0 as [a contract](../contracts.md).** An optimizer steps from the weights that it finds. The tests that were expected to fail are deleted.

**Open again,** since a rule in the manual is no fix. [A sound loop looks the same](../contracts.md#what-cant-be-known). Expected to fail: `test_an_optimizer_that_computes_the_weights_is_stopped_or_keeps_merges`.

**Ended in 0.5.0** by [a statement](../statements.md): an unknown optimizer must be in `decay`. `test_an_optimizer_that_computes_the_weights_is_stopped_before_its_first_step`.
