# A step that an optimizer sat out took a later batch, or kept a pass from ending

**Found by** an independent test of the clients, with a second optimizer that stepped on every third batch. A loop that stopped at its top left 8 untrained samples done.
At the pass's end, `remain()` raised that no step had followed the last batch.

**Cause.** Such a step stays open until the first optimizer steps again. Only `leave` could end it otherwise, and that gave it all the batches which the loop had by then.

**Fix.** Each optimizer's step marks the batches that the loop has, and a site's step holds only marked ones. A skip gives back only unmarked ones. `remain()` and the data's end also end an open step, after a vote.
An optimizer that came back after its step was counted no longer makes its next turn look like a new step, which with `per_step` would mark a batch too many.

**Considered.** Ending the open step whenever the loop takes a batch would count a GAN twice, if it takes one for each optimizer.

**Test.** `test_drawn_loops.py`.

**What is left.** A new iteration right after such a step, without `remain()`, takes its batch back. The ledger records that repeat.
