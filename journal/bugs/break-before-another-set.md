# A `break` lost a batch if the next step was on another set (partly open)

**Found by** an independent test of the clients.

**How it showed.** A site trained two sets in turn, and left each with a batch in hand. Both passes were done, and the export lacked 72 of 800 samples. A look at one set lost 4.

**Cause.** A new iteration took back only the batches of its own sets. The other set's batch stayed with the loop, and the next step held it.

**Fix.** The site sees when the loop drops an iteration. If a step then has batches of that one and of another, the dropped one's come again, as recorded repeats.

**The case that looks the same.** `a = next(iter(A)); b = next(iter(B)); step()` may train both, or only look at one. Three rules were weighed:

| Rule | Why not |
|---|---|
| Always doubt such a batch | A loop that trains it gets that one batch for ever |
| Raise at the second time | It stops loops that work today, such as one that draws its replay so |
| Doubt the first in a row | Chosen. Such a loop repeats one batch. A loop that only looks loses a batch from its second look on, unless it trains that set in between |

**What is left.** That second look. And a loader with persistent workers keeps its iteration, so the site can't see that the loop has left it.

**Tests.** `test_breaks_and_looks_lose_nothing_if_the_next_step_is_on_another_set` draws its loops. `test_a_second_look_in_a_row_at_another_set_trains_nothing` is expected to fail.
