# A memory and a gain that grow with the run

## The problem

The [update rule](update-rule.md) was tuned on runs of about 1,000 steps, and stops changing after 200.
The design study's longer runs had liked a gain of 5 where we use 2, and a real run has millions of
steps. So we suspected that the constants were right only for a run's youth.

Figures are validation losses in virtual time, one seed, 96 sites and 8 steps a version unless
stated. A gap under 0.01 means little. The age is the run's steps over 200, from 1 up to a cap.

## Options

On the stand-in with 300K values:

| Gain times | Memory times | Cap | Step 596 | 900 | 1,196 | 1,796 | 2,996 |
|---|---|---|---|---|---|---|---|
| 1 | 1 | | 1.974 | 1.842 | 1.769 | 1.695 | 1.651 |
| age^0.25 | 1 | none | 1.960 | | 1.798 | | |
| 1 | age^0.5 | none | 1.984 | | 1.769 | | |
| age^0.5 | age^0.7 | 3 | 1.951 | 1.815 | 1.751 | 1.701 | 1.665 |
| age^0.75 | age | 3 | 1.946 | 1.807 | 1.757 | 1.711 | 1.674 |
| age^0.5 | age | 3 | 1.959 | 1.810 | 1.744 | 1.686 | 1.649 |
| **age^0.5** | **age** | **6** | 1.959 | 1.810 | 1.742 | 1.686 | 1.640 |
| age^0.5 | age | 12 | 1.959 | 1.810 | 1.742 | 1.682 | 1.636 |
| age | age^1.5 | 6 | 1.945 | 1.803 | 1.760 | 1.716 | |

Neither helps alone. More gain is a higher learning rate, and so more noise; the longer memory averages
that noise out again. The steeper rules lead at step 596, about where the main job's target lies, and
end up worse than no growth at all. We took the one that is never worse. A lead that grows too changed
nothing. A cap of 12 may be slightly better than 6, but no run was long enough to say.

On the design study's transformer (68K parameters, 2,048 steps, a decaying rate), which was not used
to pick the exponents:

| | Step 512 | 1,024 | 1,536 | 2,048 |
|---|---|---|---|---|
| No growth | 2.232 | 2.053 | 1.972 | 1.935 |
| Cap 3 | 2.221 | 2.019 | 1.926 | 1.881 |
| **Cap 6** | 2.221 | 2.020 | 1.920 | 1.869 |

## In real runs

The main job, `bench/time-to-loss --set seed=N --set duration_s=310`, on an otherwise idle virtual machine
of 32 AMD EPYC cores. The two commits took turns, with seeds 1 to 3, and no run broke a promise.

| | Before, `a9e8908` | With growth, `c5c1a9f` |
|---|---|---|
| Seconds to the target | 264.5, 254.5, 257.2 | 242.1, 240.4, 250.3 |
| Loss at 310 s | 1.771, 1.755, 1.761 | 1.732, 1.729, 1.745 |
| Busy | 0.958, 0.964, 0.967 | 0.968, 0.970, 0.961 |
| Goodput | 0.958, 0.964, 0.967 | 0.969, 0.970, 0.959 |
| Cores in use | 28.8, 27.8, 27.4 | 28.2, 27.4, 28.2 |

The median time fell by 6%, and the ranges don't overlap. The later commit also splits hubs into stripes,
so this doesn't isolate the rule. Seed 1 of the first column and seed 3 of the second waited longest for the
host's CPU, and are the slowest and least busy of their columns.

[The comparison](../bench/rivals/README.md)'s transformer gained nothing at its target, which comes at about step
425: 171, 170 and 169 s, against 172, 169 and 171 s. Its median loss at 400 s fell from 2.042 to 2.022.

## Where it could do harm

With long versions the momentum is low, so a larger gain lands at once and would overshoot. The gain
therefore grows only while `eta (1 + mu)` stays under half the lead. Three quarters was the first
guess, and lost at 27 steps a version (1.975). On the stand-in with 200K values and 8 regions of 3
sites, at about step 1,200 and 2,400:

| Case | No growth | Growth |
|---|---|---|
| As the main job | 2.016, 1.908 | 1.989, 1.902 |
| 2 steps a version | 1.971, 1.882 | 1.954, 1.879 |
| 16 | 2.062, 1.944 | 2.033, 1.936 |
| 27 | 2.096, 1.960 | 2.084, 1.944 |
| 50 | 2.160, 2.000 | 2.164, 1.994 |
| 100 | 2.231, 2.055 | the same rule |
| Three periods late, no preview | 2.141, 2.021 | 2.097, 1.977 |
| Fully skewed data | 2.011, 1.910 | 1.986, 1.903 |
| A decaying rate | 1.999, 1.848 | 1.972, 1.836 |
| One site | 2.561, 2.442 | 2.537, 2.441 |
| Two regions of one site | 2.432, 2.333 | 2.418, 2.338 |
| One region of 12 | 2.007, 1.882 | 1.976, 1.880 |

## Also tried

Letting a version be `G + c M`, since G trails the sites. At step 596, c = 0.75 gave 1.973 and
c = -0.75 gave 1.984, against 1.974. It helps only in the first 400 steps (2.481 against 2.522 at step
196), and would have changed the stored arithmetic, so it was dropped.
