# Mixtures of experts

## The problem

In one small, untuned trial a mixture ended at a loss of 1.97 against synchronous training's 1.94, and its busiest expert had 1.47 times
the mean load against 1.30. Since then a buffer has become a snapshot: each site keeps its own router's bias, and a version holds their mean.
The goal was a loss within 1% of synchronous training's, at equal tokens.

## Method

`bench/run rule mixtures` trains a transformer of two layers and 180K values on bytes, for 1,200 steps with a decaying rate. Each layer sends a token to 2 of 8 experts.
The router has sigmoid scores, and a bias that moves by 0.003 in each step, away from the experts that were busy. A site's bias follows the loads of its own 128 tokens.
The synchronous bias follows those of all 1,024. Headwater has 8 sites in 4 regions, and the main job's delays.

A cell is the held-out loss, and the busiest expert's load over the mean, in either layer. Headwater's model is the closing version, with the mean of the sites' biases.
The rate was tuned on seed 1. The bias's pace wasn't tuned on either side.

| Seed 1, by rate | Synchronous | Headwater |
|---|---|---|
| 0.0025 | 1.703, 1.07 | 1.711, 1.04 |
| **0.005** | 1.697, 1.07 | 1.691, 1.13 |
| 0.007 | 1.702, 1.05 | |
| 0.01 | 1.716, 1.19 | 1.692, 1.35 |

Both sides are best at the same rate. On seeds 2 and 3, [Headwater's loss is 1.1% and 0.7% lower](../docs/benchmarks.md#a-mixture-of-experts), so the goal is met.
The busiest expert's load is noisy: it goes from 1.07 to 1.14 between the synchronous seeds, and from 1.09 to 1.22 between Headwater's.
Headwater's is higher in two seeds of three, which settles nothing. At twice the best rate it is clearly higher, here and on skewed data, so a rate that is too high may cost balance first.

## Skewed data

Each region has a text of its own: English, German, C++ or Python. These are from seed 1.

| | Synchronous | Headwater | Its loss is higher by |
|---|---|---|---|
| The mixture, at 0.005 | 1.961, 1.12 | 2.052, 1.10 | 4.7% |
| At 0.01 | 1.964, 1.09 | 2.081, 1.30 | |
| At 0.005, with one bias for all sites | | 2.059, 1.14 | |
| A dense model with the same work a token, at 0.005 | 2.059 | 2.138 | 3.8% |

**The goal is missed here, and the bias is not the cause.** We had guessed that regions would balance their experts in different ways, so that the mean bias would fit none of them.
But one shared bias gains nothing, and a dense model loses nearly as much. The cost is that of skewed regions, whose remedy is to mix the data.

## 48 sites

These are 8 regions of 6 sites, with six times the batch, on seed 1.

| | Synchronous | Headwater |
|---|---|---|
| At 0.005 | 1.518, 1.08 | 1.541, 1.61 |
| At 0.01 | 1.514, 1.14 | 1.542, 1.75 |
| At 0.01, with the plain mean for the routers | | 1.545, **1.04** |

The best losses are 1.8% apart, which misses the goal, and the experts are far out of balance.
**Leaving the routers unwhitened restored the balance, at the same loss.** That is one run, made with `{"unwhitened": [3, 22]}` in the rule.
Our guess is that whitening, whose step grows with the sites of a region, moves a router faster than its bias can follow.

Two more seeds, at 0.005, closed on the prediction:

| | Seed 2 | Seed 3 |
|---|---|---|
| Synchronous | 1.529, 1.03 | 1.521, 1.05 |
| Headwater | 1.547, 1.15 | 1.537, 1.14 |
| With the plain mean for the routers | 1.550, 1.04 | 1.552, 1.04 |
| With a bias that moves by 0.01 | 1.545, 1.85 | 1.546, 1.12 |

So whitening does cost some balance, though far less here than on seed 1. **It doesn't cause the higher loss:** plain routers ended 0.2% to 1.0% worse in all three seeds. A quicker bias is no cure. Routers stay whitened.

## Not checked

Lower rates on skewed data, a balancing loss, many experts, a real vocabulary, the load that each site sees while it trains, and real hubs.
