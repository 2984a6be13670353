# Decay that a site doesn't report is amplified

**Found by** the project's own study of the update rule. A NumPy or C++ site that applies decoupled weight decay and doesn't report it has it whitened and multiplied by the gain, like any work.

**Considered.** The site could take the part of its update that points along the weights for decay. But a gradient has such a part too, which would then lose its gain, and
cancels the decay's in a trained model. Only values without gradient show the decay by itself, and most tensors have none.

**What failed.** A site took four sampled values that shrank by one share for its tensor's decay, and reported that. The test below passed, and a next-byte model under AdamW ended at 2.282 where it had
at 2.284, and at 2.275 with its decay reported (means of 3 seeds). An independent test then showed wrong models, so it was taken out:

- With one flat vector of which only a part is decayed, values that no site ever wrote grew to 1.3 times their size in 600 steps. The site gave the share back to them too, and that got the gain.
- A running mean of frequencies, with no decay at all, summed to 1.19 in place of 1. Its idle values shrink just as decayed ones do.

So the same steps come from a loop that wants the share treated apart, and from one that doesn't. Only the loop can say which.
Requiring it to would stop every NumPy and C++ program that has no decay, so the manual's loop says `decay=0`, and the default stays.

**Test.** `test_unreported_decay_acts_once`, which is expected to fail. `test_values_that_no_site_writes_stay_beside_others_that_shrink` guards against the guess. The PyTorch wrapper reports decay by itself.

**Closed in 0.3.0 as [a contract](../contracts.md).** Decay is what the site reports. The tests that were expected to fail are deleted.

**Open again,** since a rule in the manual is no fix. [A sound loop looks the same](../contracts.md#what-cant-be-known). Expected to fail: `test_unreported_decay_acts_once`.

**Ended in 0.5.0** by [a statement](../statements.md): a step must give its decay. `test_a_step_that_leaves_out_a_statement_is_refused_and_not_sent`.
