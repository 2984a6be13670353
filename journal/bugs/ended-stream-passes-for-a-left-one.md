# A stream that had ended passed for one that the loop had left

**Found by** an independent test of [the fix for a `break` before another set](break-before-another-set.md), which had caused it. No release had it.

**How it showed.** A step held the last rows of one stream and the first of another. All 400 rows were trained once, but the first pass stayed at 9 of 10 files, and the ledger had a repeat.

**Cause.** An iteration counted as whole only if no batch was ahead. A stream's file stays ahead until a step holds its last row.

**Fix.** An iteration that has met its end is not taken back.

**Test.** The cases of `test_a_step_holds_the_last_batches_of_two_sets` with streams.
