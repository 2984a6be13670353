# An optimizer that scales its own rate gets less weight decay than alone

**Found by** the trials of [the fix for Prodigy](misread-decay-ruins-the-run.md). With timm's LARS the weights' norm ended at 7.9, where it is 5.8 alone, and with its LAMB at 12.0 for 8.7.

**Cause.** The wrapper reports `lr * weight_decay`, but these optimizers multiply that by a ratio of each tensor's own. A site adds the reported decay back to its update, so the excess goes out as work and gets the gain.

**Why it stays.** The ratio exists only inside the optimizer's step. Reporting no decay for them gave a higher loss, and stepping a twin of an unknown optimizer [spoiled honest jobs](ftrl-undoes-merges.md).

**Test,** expected to fail where the ratio is small: `test_an_optimizer_that_scales_its_own_rate_gets_the_decay_it_has_alone`.

**Closed in 0.3.0.** Such an optimizer raises until the loop [states its decay](../decay-is-declared.md). The test now gives LARS's share, and passes.
