# The rule against Muon in long runs

Every benchmark of the rule was a sprint of about 250 steps. Earlier trials, in a PyTorch model of the rule, found that the gap to synchronous Muon grows with a run's length.
`bench/run rule long` measures that gap on the product's own whitening, codec between regions and outer rule. This entry changes nothing in the product.

## Method

- T has 2 layers of width 96, on 512 subwords. D has 4 layers of width 64, on 96 characters. A step has 2,048 tokens, and no row comes twice.
- Headwater has AdamW at 16 sites in 8 regions, with the main job's delays, in virtual time. The codec between a site and its hub is left out. The loss is the closing version's.
- The rate is constant, and falls to zero over the last fifth. A forked copy makes that last fifth, so one run serves every length.
- Muon runs for seven lengths. Its steps for a loss are interpolated in their logarithm, on the same seed.
- Results are kept under a digest of the run, the scripts and the rule's library. So a changed rule repeats only Headwater's runs.

## The product agrees with the earlier trials

A cell is the tokens over Muon's, for the rule of 0.4.0.

| | T, 800 steps | T, 3,200 | D, 800 | D, 3,200 |
|---|---|---|---|---|
| The earlier trials, seeds 1 and 2 | 1.59, 1.55 | 2.23, 2.16 | 1.78, 1.74 | 2.04, 1.81 |
| **The product with their recipes, mean of seeds 2 to 4** | **1.50** | **1.94** | **1.76** | **1.83** |
| Each of those seeds | 1.54, 1.50, 1.47 | 2.23, 1.77, 1.83 | 1.78, 1.73, 1.78 | 1.82, 1.81, 1.86 |
| The same on seed 1 | 1.57 | 2.33 | 1.80 | 2.01 |
| Seed 1, with both sides tuned again | 1.70 | 2.40 | 2.07 | 2.12 |
| Synchronous AdamW with the trials' recipes, seeds 2 to 4 | 1.23 | 1.61 | 1.47 | 1.37 |
| Synchronous AdamW on seed 1, tuned again | 1.35 | 1.29 | 1.62 | 1.51 |

D agrees closely. T agrees on the two seeds that the trials had, and is better on the other two. So its 2.2 was in part bad luck.
**T is noisy at 3,200 steps.** The same run on two machines ended at 2.753 and 2.757 on one seed, and at 2.703 and 2.724 on another. Believe no change there under about 15%.

## Tuning

`--tune` gave these losses on seed 1. A recipe is the three rates in thousandths, and the weight decay. Bold ones are now the benchmark's.

| Model and way | Recipe | 800 steps | 3,200 |
|---|---|---|---|
| T, Muon | 9.6, 102, 3.2, 0.025 | 2.902 | 2.593 |
| | 9.6, 102, 4.8, 0.1 | 2.901 | 2.627 |
| | 9.6, 102, 6.4, 0.04 | **2.874** | **2.587** |
| | 14, 102, 4.8, 0.025 | 2.888 | 2.607 |
| | 9.6, 200, 4.8, 0.05 | 2.917 | 2.618 |
| T, AdamW | 2.8, 45, 5.6, 0.1 | 2.979 | 2.651 |
| | 4.5, 45, 5.6, 0.05 | **2.966** | **2.622** |
| | 2.8, 90, 5.6, 0.05 | 2.994 | 2.657 |
| | 1.8, 45, 5.6, 0.1 | 3.013 | 2.670 |
| T, Headwater | 4.2, 45, 5.6, 0.1 | **3.039** | 2.756 |
| | 6, 64, 8, 0.05 | 3.049 | **2.743** |
| | 2.8, 45, 5.6, 0.1 | 3.046 | 2.746 |
| D, Muon | 7, 32, 28, 0.1 | 1.606 | 1.443 |
| | 6, 32, 20, 0.04 | 1.604 | 1.432 |
| | 9, 32, 20, 0.04 | 1.599 | 1.437 |
| | 9, 64, 28, 0.02 | **1.594** | **1.431** |
| | 4.5, 32, 28, 0.1 | 1.619 | 1.451 |
| D, AdamW | 4, 32, 28, 0.1 | 1.664 | 1.478 |
| | 4, 32, 28, 0.04 | **1.663** | 1.475 |
| | 6, 32, 28, 0.04 | 1.683 | **1.472** |
| | 2.8, 32, 28, 0.1 | 1.667 | 1.495 |
| D, Headwater | 3.5, 24, 12, 0.1 | **1.701** | **1.514** |
| | 3.5, 24, 12, 0.05 | 1.702 | 1.514 |
| | 2.5, 24, 12, 0.1 | 1.710 | 1.519 |

The trials' recipe is the first of each group. Muon gained more from this tuning than Headwater did, and both of its best recipes lie at the edge of those tried.
**Seeds 2 to 4 have not run with the new recipes.** Run them before changing the rule, and expect somewhat higher ratios than the bold row's.

## What went wrong

The first try hung for an hour on an idle machine. A worker that made the text's tensors exited before its parent had taken them, and only the training had been tried beforehand. The parent now makes them.

## Not checked

No GPU could be had for long enough to finish a run. So it is still unknown whether the embedding's mean row or a held gain helps a Llama of 34M values.
