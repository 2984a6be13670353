# Under Accelerate, a loader that drew on two sets trained a batch twice at each break, with no record

**Found by** an independent test of the clients.

**How it showed.** A batch sampler took turns between two sets, and short epochs broke right after a step. The export had 40 of 800 samples twice, and the ledger no repeat.

**Cause.** The site took the newest batch of each set for the one that Accelerate holds back, though Accelerate holds one in all. So a trained batch passed for read-ahead, and came again.

**Fix.** The site notes what the loader's newest batch is made of, and holds back just those parts. A batch that joins two of one set's had lost one in the same way.

Reading the fix showed one more case. A batch that was held back at a break counted as trained once a later epoch, of another set, came to its end. The loader's end now counts only for its own iteration.

**Tests.** `test_accelerate_holds_back_only_the_sets_that_its_next_batch_has`, and the test after it. The fix costs nothing.
