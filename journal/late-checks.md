# Broken sites at full size, taller panels, and Adagrad

Three choices rested on small or short runs. This page checks them. None of the checks changed the product.

## Broken sites in the main job

The goal is that one broken site in each region makes the main job at most 5% longer than if those sites were absent.
The two forms took turns on commit 22cfae88, on a virtual machine of 32 cores that ran nothing else. `bench/run main-job absent broken --seeds 141 142 143` repeats the runs.

| Seed | `absent`, s | `broken`, s | Longer by | Busy, `absent` and `broken` | Cores in use, `absent` and `broken` |
|---|---|---|---|---|---|
| 141 | 106.7 | 109.9 | 3.0% | 0.965, 0.964 | 26.9, 27.5 |
| 142 | 104.5 | 106.9 | 2.3% | 0.977, 0.974 | 23.9, 26.0 |
| 143 | 104.9 | 120.0 | 14.4% | 0.973, 0.920 | 24.2, 29.3 |

No run broke a promise. The medians differ by 4.8%, but **seed 143 misses the goal.**
In that run the machine was nearly full and the sites were less busy, which explains about 6 of the 14 points. We did not trace the rest, and did not repeat the run.
One suspect is that [hubs don't catch the stand-in's `corrupt` sites](broken-members.md).

## Panels of 512 rows

Short runs had suggested that panels of 256 rows keep most of the whitening's gain. This run is longer.
It used `losses` of `bench/rule/wide.py` at width 512, so that a panel of 512 rows spans the width. `bench/rule/hubs.cc` was changed to pass the height to `PanelsOf`.
Both sides had `Recipe("adamw", 1.5, 64, 2, 16, 0.995)`. That is width 256's recipe with the inner and the head's rates halved, and it was not tuned again.

| Steps | Held-out loss with 256 rows, seeds 141 and 142 | With 512 rows |
|---|---|---|
| 96 | 4.132, 4.146 | 4.166, 4.180 |
| 192 | 3.731, 3.735 | 3.748, 3.748 |
| 384 | 3.450, 3.457 | 3.455, 3.456 |
| 768 | 3.234, 3.241 | 3.216, 3.239 |
| 1,152 | 3.116, 3.114 | 3.098, 3.109 |
| 1,600 | 3.000, 3.026 | 2.999, 3.007 |

The taller panels are behind at first, and slightly ahead from about step 600. They need at least twice the arithmetic for each value, and the hub already misses its goal for CPU, so panels keep 256 rows.
A model of 13B values is ten times as wide, and this run can't say what happens there.

## Sparse, uneven rows under Adagrad

This is the job `rare-words` of `bench/rule`, with `torch.optim.Adagrad` in place of AdamW in `trial.py`. It has 8 sites in 4 regions, and 400 steps.
The figures are final losses, as medians of seeds 141 to 143.

| Rate | One site alone | Synchronous | Headwater | Without whitening | With 8 bits between regions |
|---|---|---|---|---|---|
| 0.1 | 0.916 | 0.699 | 0.695 | 0.817 | 0.695 |
| 0.3 | 0.801 | 0.398 | 0.464 | 0.620 | 0.463 |
| 1 | 0.619 | **0.107** | 0.221 | 0.359 | 0.221 |
| 3 | 0.854 | 0.131 | **0.125** | 0.168 | 0.122 |

At each side's best rate, Headwater's loss is 17% higher. Its best rate is the highest that we tried. At the rate that suits synchronous training, its loss is twice as high.
The codec between regions costs at most 3%, and the plain mean is worse than the default rule at every rate.
Commit b76baea was not run, so this does not show whether the job has become worse since then.
