# A pass whose last step had no tokens ended in an error

**Found by** an independent test of the clients.

**How it showed.** All labels of the last batch were masked. `remain` raised that no step had followed that batch.

**Cause.** A batch with no tokens goes with the next step, and none came.

**Fix.** At the data's end, such a batch counts as skipped. So it comes once more, and then fails, as an empty file does. Calling it done would need an update with no tokens, which hubs don't take.

**Test.** `test_a_loop_ends_though_its_last_batch_has_no_tokens`.

**Cost.** The loop ends, but the pass is done only once the operator bars those samples.

**That cost is gone in 0.5.0:** [a step now names its batches](../tickets.md), and one with samples counts at least one token. See `test_a_last_batch_with_no_tokens_is_done_like_any_other`.
