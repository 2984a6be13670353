# Under Accelerate, a loader that drew on two sets trained a batch twice at each break, with no record

**Found by** an independent test of the clients.

**How it showed.** A batch sampler took turns between two sets, and short epochs broke right after a step. The export had 40 of 800 samples twice, and the ledger no repeat.

**Cause.** The site took the newest batch of each set for the one that Accelerate holds back, though Accelerate holds one in all. So a trained batch passed for read-ahead, and came again.

**Fix.** The site notes what the loader's newest batch is made of, and holds back just those parts. That holds only for a loader that has drawn on several sets, since it [broke samplers that pool one set's batches](pooled-batches-come-again.md).

Reading the fix showed one more case. A batch that was held back at a break counted as trained once a later epoch, of another set, came to its end. The loader's end now counts only for its own iteration.

**What went wrong.** An independent test of the fix had a sampler that zips two sets, and gives the pair out one by one. Both batches went with the first one's step, so a break between them lost the second: 100 of 800 samples.
The old rule had hidden that. If the loader's next batch has taken nothing from the run, the site now holds back all that the one before took together.

**What is left.** After a break in such a pair, its first batch is trained again with no record, as before. Without Accelerate the second is lost, as it always was.
At the first one's step, that sampler looks like one that joins the two. `test_a_sampler_that_zips_two_sets_has_each_batch_once_after_a_break` is expected to fail.

**Tests.** `test_accelerate_holds_back_only_the_sets_that_its_next_batch_has` and `test_a_batch_that_accelerate_held_stays_untrained_in_an_epoch_of_another_set`. The fix costs nothing.

**Fixed in 0.5.0:** [a step now names its batches](../tickets.md), so the site needn't know what a sampler or Accelerate holds. Those tests pass.
