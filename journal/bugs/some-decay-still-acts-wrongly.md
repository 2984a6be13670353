# Three kinds of weight decay still didn't act once (one is now refused)

**Found by** an independent test with three regions. Beside a model that trained, each optimizer had a tensor whose gradient was zero or noise.
The figures are the share of that tensor's first values that was left, from one run each.

| Optimizer | Alone | In the export | Cause | Now |
|---|---|---|---|---|
| Adafactor of transformers, with `scale_parameter` | 0.45 | 0.26 | Its rate differs by tensor, so its decay was left to count as work | The site reports each tensor's share, which gives 0.43 |
| Cautious decay with the mask `update * weight > 0`, on unused rows of an embedding | 1.00 | 2.19 | The manual advised stating half of the decay, and those rows lose none | The manual advises 0 for an embedding, which gives 1.00 |
| Fused AdamW on bf16, with a share of 0.001 | 0.60 | 0.45, and 0.64 in fp32 | The decay survives the rounding in values that move, and isn't reported | The first step raises, and says what to change |

The wrapper's check stopped the cautious job when most rows were unused. It saw nothing when half were used, since it judges whole tensors.

**Why the third is refused.** A site reports one share for a whole tensor. Values that don't move lose no decay in bf16, so a report
[would make them grow](bf16-decay-grows-weights.md). A share for each value would mend the last two rows of the table.
[The design's page](../decay-is-declared.md#steps-that-round-once) has the other options. SGD, ASGD and transformers' Adafactor turned out to have the same fault.

ASGD's `lambd` also shrinks the weights, and counts as work. Its default is too small to matter.

**Tests.** `test_a_known_formula_is_what_a_step_with_no_gradient_takes`, and `test_a_small_decay_in_bf16_takes_nothing_or_stops_the_first_step`.
