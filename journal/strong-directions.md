# Turning the strong directions down

## The problem

After [whitening](whitening.md), more strength gained nothing, and [delay](delay.md) looked like the only limit. But whitening leaves all
directions of one round equal, and rounds and regions are then averaged. What they agree on keeps its size, while the rest shrinks by the root
of their number. So a version is again dominated by the strong directions, which are the most curved. That is why whitening at the owner
too gained 5%, and why a step of delay cost so much.

The hub can do it in advance: give the strong directions *less* than the weak ones. A negative plain part had tried that, and turned their
feedback around. A factor that falls toward zero and stays positive can't.

Figures are steps to a loss in `headwater-study` with 96 sites and seed 1: 1.868 at 1M values. Another seed moves them by 2 to 3%.

## The shape

A singular value s of the mean becomes f(s), and each row then gets its size as before. m is the mean of s, and r its root mean square.

| f(s) | `white` | Steps |
|---|---|---|
| 1, by Newton-Schulz | 2.3 | 299 |
| 1 / (1 + s / 2m); with 0.7m | 2.3 | 282; 289 |
| 1 / (1 + s / 2m) | 3.2 | 275 |
| 1 / (1 + s / m) | 4 | 284 |
| **s / (s^2 + p^2)**, with p at 0.1, 0.2 and 0.4 of r | 3.6 | over 300, 284, 277 |
| The sum of two of those, at 0.1 and 0.7 | 3.6 | 280 |

The second form needs Newton-Schulz and then an inverse. The last but one is as good, and is only a damped inverse of the Gram matrix,
as in a natural gradient. A transformer preferred a p of 0.1 to 0.2, so it is 0.3. Gauss-Jordan elimination by tiles costs one small product, where
Newton-Schulz took nine. A p that is tied to the largest s would put all of a flat, square panel's step into its few weakest directions.

## What that made possible

| With p at 0.3 and `white` at 3.6 | Steps |
|---|---|
| A gain of N^0.35 that rises over 200 steps | 281 |
| **N^0.45, rising over 30 steps, and not with age** | 262 |
| The same with a lead of 1.8; a memory of 30 steps; p at 0.6 | 263; 277; 283 |
| The same with 5 bits up and 4 down inside regions | 269 |
| N^0.48 from step 30, with Newton-Schulz at 2.3 | over 300 |

So the early gain is worth 5%, but only with the strong directions down. These changed nothing or lost, from a base of 275:

| | Steps |
|---|---|
| Publishing R plus 0.7 of the last step | 275 |
| `own_share` 1 | 278 |
| No plain part | 286 |
| A pull of 0.8, which [rings](ringing.md) | 270 |

Sites at half the rate with the hub twice as strong were slower, at over 300 against 299. So a site's own steps help, and it should keep them when it merges.

## Wider matrices

| At 10M values, to the main job's target | Steps | Loss at step 268 |
|---|---|---|
| Newton-Schulz, 256 rows | 268 | |
| **This rule, 256 rows** | 245 | 1.798 |
| This rule, 544 rows | 241 | 1.789 |

Taller panels start slower and end faster. They double the cost of the two large products, for under 2% on the main job, so 256 stays.
No matrix larger than 544 x 2176 was run.

## Results

| | Before | After |
|---|---|---|
| `halvard.toml` on an idle Zen 3 machine, seeds 1 and 2 | 139, 126 s | 116, 108 s |
| The stand-in of 300K after 2,400 decaying steps. Synchronous AdamW has 1.507 | 1.513 | 1.508 |
| A transformer on 16 sites after 400 steps at a constant rate. Synchronous AdamW has 1.881 | 1.924 | 1.885 |

The real runs also had a cheaper data path than those before them.

## Cost

With whitening off, the main job's busiest hub took 34.8 s of CPU in a run of 35 s, and 37.6 s with it, on an idle Zen 3 machine. That is one run each, and
both include the start. On one loaded Zen 5 core, in fixed point, a value of a panel with 5,120 columns takes 4.2 ns at 256 rows and 7.2 ns at 512. In fp32 it takes 6.9 and 14.
Halvard's hubs fold 16G values a second, so those are 67, 115, 110 and 224 cores a region (calculated).
