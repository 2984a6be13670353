# The update rule

**The problem.** The first design made a version every 27 steps at 4 bits, with eta 0.5, mu 0.9, beta 0.7
and a look-ahead of eta mu^2. On the stand-in it reached 1.93 in 1,200 steps, where one region alone
reached 2.01 and synchronous training 1.68. So most of what 96 sites could give was lost in the rule, not
in waiting. We looked for what reaches that loss soonest on the same WAN budget.

All figures are validation losses in virtual time, from one seed unless stated; a gap under 0.01 means
little. "Stand-in" is `headwater-study` with 96 sites and 300K values, read at step 600, where 0.01 is about
14 steps. "Transformer" is the design study's simulator, which is not in this repository: 68K parameters, 96
sites, 1,024 steps with a decaying rate, a lossless codec. [Every run](update-rule-runs.md) is listed.

Two numbers describe a rule better than eta does. The **gain**, eta / (1 - mu), is how far a step moves
the model in the end. The **lead**, eta (1 + mu) + L, is how far it moves the regions at once. The first
design had gain 5 and lead 1.36.

## Result

[The defaults](../docs/internals/design.md#the-update-rule): 1.2 bits, so 8 steps a version; shards previewed as they come;
gain 2, lead 1.35 and beta 0.7, after a warm-up; a momentum that lasts 45 steps. A round has 2 steps.
Everywhere below it has 4 unless stated, since that default was the last to change.

| Stand-in, 1M values | Steps to 1.933 | Ratio |
|---|---|---|
| First design | 1,192 | 1 |
| New rule, 4 steps a round | 679 | 0.57 |
| **New rule, 2 steps a round** | 596 | 0.50 |
| Synchronous, free communication | 266 | 0.22 |

The first design's figure is sensitive to the pipeline, since it is close to instability: at 300K it lost
0.024 once the study charged a step for a round's reply and another for the seal. The study was not run at
10M with 96 sites; the lab's runs are the check at that size.

**The miss.** At equal tokens (800 steps) the defaults give 1.876 against 1.683 synchronous: 11% worse,
where the aim was 4%. On the transformer it is 16% (2.15 against 1.85).

## What mattered

**The first design was at the edge.** With 27 steps a version: 2.166. Raising eta to 0.7 gave 2.763, and 1
diverged; beta 0.3 gave 2.772. Lowering mu to 0.6 at eta 0.7 gave 2.091. The same constants at 13 steps a
version were worse than at 27 (2.216), so a faster beat is worthless without a new rule.

**Delay, more than period or bits.** With a version every 4 steps, a delay of 0, 4 and 8 steps gave 1.998,
2.034 and 2.105 (step 480). That is ten times what the lateness alone explains. Our guess, not verified, is
that AdamW's momentum makes stiff directions ring, and a late correction feeds the ringing.

| Stand-in, gain 2, lead 1.35, beta 1, no warm-up | Loss |
|---|---|
| 8 steps a version (1.2 bits), regions see whole versions | 2.087 |
| The same, shards previewed | 2.027 |
| The same, lossless at no cost | 2.017 |
| 4 steps (0.6 bits) | 2.016 |
| 12 steps (1.8 bits), 16 steps (2.4 bits) | 2.039, 2.039 |
| Sealing 3.5 steps after a round's close, not 1 | 2.038 |
| 2 steps a round | 1.998 |

Four steps a version wins a little, but would leave deltas three versions stale out of the four allowed.

**Bits on a fixed budget**, with the final rule and 2 steps a round. The last version of each run falls at a
different step, so the second row moves each loss to step 600 at 0.01 for 14 steps.

| Bits (steps a version) | 1.2 entropy (8) | 1.9 entropy (13) | 2 block (14) | 3 block (21) | 4 block (28) |
|---|---|---|---|---|---|
| Loss (step) | 1.974 (596) | 1.979 (593) | 1.978 (590) | 1.997 (592) | 2.025 (581) |
| At step 600, calculated | 1.971 | 1.974 | 1.971 | 1.991 | 2.011 |

We had expected the entropy codec to be a clear gain. Under this rule it ties with plain 2-bit blocks, which cost
a tenth of the CPU. It stays the default for its shorter period, and because it is what the full-size runs measured.
For a model large enough that the codec's CPU matters, `wan_bits = 2` should be tried first.

**A warm-up, which the stand-in didn't ask for.** The best rule on the stand-in (beta 1, lead 1.45) was
landed first, and then lost to plain averaging on the transformer: 2.294 against 2.242. Results there fell in
two groups, near 2.15 and near 2.27, already apart after a quarter of the run. We first blamed beta. Changing
the lead partway showed the cause:

| Transformer, lead in the first 128 steps, then | Loss |
|---|---|
| 1.35, then 0.7 | 2.361 |
| 0.7, then 0.7 | 2.170 |
| 0.7, then 1.35 | 2.158 |
| 0.7, then 1.35, with beta 1 | 2.171 |
| **The defaults' ramp**, seeds 0 to 2 | 2.144, 2.138, 2.138 |
| First design | 2.268 |

Overshooting the first steps does harm that the rest of the run doesn't undo. The ramp helps the stand-in
too: 2.011, against 2.032 with nearly the same constants and none. A final gain of 2.5 was better on the
transformer (2.114) and 2.3 worse on the stand-in (2.042 against 2.032), so 2 stays, on the safe side.

## What didn't help

| Idea, on the stand-in | With | Without |
|---|---|---|
| Nesterov momentum of 0.5 on regional rounds, under the first design (step 1,200) | 2.011 | 1.927 |
| Regional momentum instead of global | 2.052 | 2.027 |
| Doubling each regional step | 2.192 | 2.107 |
| A look-ahead that grows between versions | 2.026 | 2.027 |
| Moving regions only 0.6 of the way to the prediction | 2.029 | 2.027 |
| Momentum that lasts 90 steps | 2.046 | 2.027 |
| Gain 1.5, or 3 | 2.047, 2.065 | 2.027 |
| Beta 0.7, or 1.25 | 2.032, 2.035 | 2.027 |
| Four staggered fragments instead of the preview, 16 steps a pass | 2.039 | 2.046 |

Two short evolutionary searches over five and six constants found nothing outside that plateau. The study's
flags for the first five ideas were removed.

**Refusal against rebase.** On the transformer with fully skewed data and 32 sites, two regions at a time were
cut off for 28 versions. Keeping none of their drift gave 2.193 and 2.187 (two seeds); 1/28 of it, 2.192 and
2.186; 0.3, 2.190 and 2.183; all, 2.191 and 2.185. Without cuts: 2.182 and 2.201. Nothing separates them, so
the product keeps none, which makes a refusal mean that none of the delta was applied. This corpus's skew is
mild, being parts of one dictionary: real differences between regions may weigh more.

## Does it hold elsewhere?

The defaults, on the stand-in with 200K values and 8 regions of 3 sites at step 800, and on the transformer.

| Steps a version | 2 | 4 | 8 | 27 | 100 | 200 |
|---|---|---|---|---|---|---|
| Stand-in | 2.113 | 2.128 | 2.138 | 2.197 | 2.326 (step 704) | 2.525 (step 604) |
| Transformer | 2.176 | 2.150 | 2.144 | 2.173 | 2.222 | 2.267 |

| Sites in each region | 1 | 3 | 3,3 | 4 x 3 | 8 x 1 | 8 x 3 | 12,6,3,1,1,1 |
|---|---|---|---|---|---|---|---|
| Defaults | 2.632 | 2.355 | 2.266 | 2.199 | 2.362 | 2.138 | 2.106 |
| Plain averaging | 2.691 | 2.392 | 2.291 | 2.233 | 2.377 | 2.193 | 2.140 |

Full skew gave 2.144 and 2.133 on the two models. Versions three periods late gave 2.237, and still
converged. Blocking DiLoCo every 32 steps, its waiting not counted, gave 2.262 (mu 0.6) and 2.282 (mu 0.9).

**Not known.** Nothing here exceeds 1M values or 1,200 steps. The design study's longer runs liked a gain of
5, which led to [a gain and a memory that grow with the run](growing-momentum.md).
