# After a wait for samples, `leave` confirmed an edit that it hadn't sent

**Found by** an independent test of the clients. A loop over `site.batches` made an edit after every tenth step. The site ended at 0.656, and the export had 0.729.

**Cause.** The site remembered an unsent edit, and a dropped step, by its count of steps at that time. The wait at the pass's end makes an empty step, after which the counts differed.

**Fix.** An edit is [copied at the end of its block](busy-rank-sends-half-an-edit.md), so the wait sends it. Two flags say that the last step or edit is lacking, and an empty step clears neither.

**Test.** `test_drawn_loops.py`. The fix has no cost of its own.
