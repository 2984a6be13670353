# Prodigy's weight decay was overstated, and ruined the model

**Found by** an independent test of the clients.

**How it showed.** Two sites ran prodigyopt's `Prodigy(lr=1, weight_decay=0.01)` for 1,000 steps. Every update was applied, and the export's loss was 83, where the same loop alone has 0.08.

**Cause.** The wrapper reported `lr * weight_decay`, but Prodigy's rate is `d * lr`, with `d` near 0.001. A site adds the reported decay back to its update. That went out as work and got the gain,
while the hubs took it off once, so the weights grew. Accepting Prodigy, in this release, had opened the way.

**Fix.** The rate includes the group's `d`. The same mistake was in the Adafactor of transformers, whose `scale_parameter` multiplies the rate by each tensor's size. Its decay now counts as work.

| Two sites, one run each | Loss, and the weights' norm: alone | Before | With no decay reported | Now |
|---|---|---|---|---|
| Prodigy, 0.01 | 0.081, 23.5 | 83, 110 | 0.019, 19.9 | 0.013, 19.8 |
| Adafactor, 0.1 | 0.224, 8.1 | 0.193, 9.8 | 0.206, 8.7 | As with none |
| Adafactor, 0.5 | 0.233, 6.5 | 0.260, 11.0 | 0.228, 6.6 | As with none |
| timm's LARS, 0.002 | 0.234, 5.8 | 0.181, 7.9 | 0.218, 6.2 | As before |
| timm's LAMB, 0.5 | 0.167, 8.7 | 0.069, 12.0 | 0.104, 10.7 | As before |

LARS and LAMB scale their rate too, so they [get less decay than alone](lars-gets-less-decay.md). They were left, since reporting none gave a higher loss.

**Test.** `test_the_decay_of_an_optimizer_that_scales_its_own_rate_is_not_overstated`.

**Considered.** Measuring the decay on a twin of each unknown optimizer would need no knowledge of its keys. But it would step a stranger's optimizer, which may wait for other ranks, in every job with decay.
Limiting the share to what the step moved would still have left Prodigy's far too large. So an optimizer that scales its rate under yet another name is still misread.

**What failed.** An independent test found that the first fix also multiplied by the `d` of torch's own Adafactor, which is a threshold for clipping. With `d=10` the export's loss was 0.52 for 0.24.
That class is now excepted, and is a case of `test_decoupled_weight_decay_is_found_for_each_parameter_that_steps`.

**Since 0.3.0** no formula is guessed: an unknown optimizer [states its decay](../decay-is-declared.md). Both cases of `d` and their test are gone.
