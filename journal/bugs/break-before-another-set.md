# A `break` lost a batch if the next step was on another set

**Found by** an independent test of the clients.

**How it showed.** A site trained two sets in turn, and left each with a batch in hand. Both passes were done, and the export lacked 72 of 800 samples. A look at one set lost 4.

**Cause.** A new iteration took back only the batches of its own sets. The other set's batch stayed with the loop, and the next step held it.

**Fix.** Before the loop gets a batch of one set, the first rank looks whether it has dropped its iterator over another. If so, that set's batches come again, as recorded repeats.

**What went wrong.** The first form decided at the step, and each rank for itself. An independent test of it found three regressions.
`zip` drops its second iterator before the last step, which then lost that set's batches. A stream that had ended passed for a dropped one. And ranks hung if only one kept the iterator, in a progress bar.
The second form let a wait merge under a batch that it had taken back, which `test_torch_waits.py` caught. The loop may still be working on that batch, so no wait merges before the next step.

A later independent test found that it missed a loop with two optimizers, of which one had sat the last step out. That step was still open, so the site took nothing back, and the export lacked 20 of 800 samples.
The site now takes back all but the open step's batches. A new iteration of the same batches spares those too, where it had trained them again: `test_a_break_loses_nothing_while_an_optimizer_sits_out`.

Another found that a break with a set's very last batch in hand lost it, if the loader had workers. They had met the sampler's end, so the iteration passed for finished.
The site now sees whether the loader itself has ended: `test_a_sets_last_batch_goes_with_the_next_step_only_if_its_loop_ended`.

**The case that looks the same.** `a = next(iter(A)); b = next(iter(B)); step()` may train both, or only look at one. Three rules were weighed:

| Rule | Why not |
|---|---|
| Always doubt such a batch | A loop that trains it gets that one batch for ever |
| Raise at the second time | It stops loops that work today, such as one that draws its replay so |
| Doubt the first in a row | Chosen. Such a loop repeats one batch. A loop that only looks loses a batch from its second look on, unless it trains that set in between |

**What is left.** That second look, and a look that comes between a batch and its step. A loop that keeps its iterator, as a `StatefulDataLoader`, persistent workers or a variable do. Batches with `per_step`.

**Tests.** `test_breaks_and_looks_lose_nothing_if_the_next_step_is_on_another_set` draws its loops. The tests after it have the regressions, and `test_ranks_stay_together_though_only_one_keeps_a_loaders_iterator`.
`test_looks_in_a_row_at_another_set_train_nothing` is expected to fail.

**Cost.** On several ranks, one more small broadcast for each batch while the site has batches of another set.

**Fixed in 0.5.0:** [a step now names its batches](../tickets.md), so a batch that the loop has left is never done. `test_looks_in_a_row_at_another_set_train_nothing` passes.
