# Is the default rule safe?

## Method

`bench/run rule` trains small PyTorch jobs in virtual time, through the product's whitening, codec and outer constants. The old rule is
b76baea's own code behind the same interface. Figures are final held-out losses with a rate that decays to zero, from one seed, on 4 regions of 2
sites at 8 steps a version, unless stated. Seeds differ by about 0.01 on the language models. Each cell is one site alone, the old rule, and **the new one**.

The jobs from `lora` on were kept out of the tuning of stability and the closing version. The last change, the cap on the gain, was made after
seeing them.

| Job | A third of the rate | The usual rate | Three times |
|---|---|---|---|
| window | 2.412, 2.209, **2.042** | 2.294, 2.054, **1.929** | 2.292, 2.025, **1.936** |
| transformer | 2.231, 2.03, **1.906** | 2.129, 1.918, **1.823** | 2.188, 1.917, **1.834** |
| curves | 0.000288, 7.437e-05, **5.115e-05** | 6.345e-05, 2.591e-05, **1.669e-05** | 3.239e-05, 2.411e-05, **1.275e-05** |
| bowl | 0.004989, 0.002831, **0.002524** | 0.002045, 0.001646, **0.001613** | 0.001613, 0.002761, **0.001602** |
| convnet | 0.4868, 0.4316, **0.3985** | 0.4496, 0.3922, **0.3601** | 0.5519, 0.3635, **0.3464** |
| fine-tuning | 2.564, 2.485, **2.392** | 2.436, 2.314, **2.208** | 2.453, 2.205, **2.144** |
| four-texts | 3.675, 2.742, **2.536** | 3.732, 2.501, **2.381** | 4.068, 2.468, **2.389** |
| own-words | 3.187, 3.345, **3.121** | 1.576, 2.411, **0.9999** | 0.003739, 0.03041, **0.0008758** |
| lora | 2.865, 2.805, **2.702** | 2.751, 2.673, **2.589** | 2.728, 2.581, **2.584** |
| muon | 2.232, 2.064, **1.96** | 2.087, 1.889, **1.821** | 2.036, 1.808, **1.787** |
| window-sgd | 2.493, 2.225, **2.024** | 2.268, 2.048, **1.929** | 2.203, 1.968, **1.923** |
| convnet-adamw | 0.4811, 0.4266, **0.3913** | 0.4383, 0.3779, **0.3616** | 0.4532, 0.3523, **0.3698** |
| four-texts-transformer | 3.557, 2.474, **2.328** | 3.727, 2.307, **2.202** | 4.056, 2.32, **2.228** |

The new rule beats one site in all 39, and the old rule in 37. It loses at three times the rate on `convnet-adamw`, and ties there on `lora`.
Its best rate is lower than the old rule's, and near that of synchronous training.

## What the study changed

[Ringing](ringing.md) has the pull, the hub's gain and the bits. One more came from long runs. On the stand-in of 300K values with 96 sites, after 2,400 steps:

| | Loss |
|---|---|
| The gain grows with the root of the age, up to 6 | 1.532 |
| The same at half the rate | 1.515 |
| Gain and memory both stop at an age of 2 | 1.521 |
| A gain of N^0.35 in place of N^0.53 | 1.515 |
| **The gain stops at an age of 2, and the memory at 6** | 1.512 |
| Synchronous AdamW at 0.5, 1, 2 and 4 times the rate | 1.548, 1.507, 1.516, 1.549 |

These are the last versions before the closing one, which adds about 0.001. Whitening already gives back what averaging takes, so more gain only acts as a
higher rate. The cap leaves the first 400 steps alone. With it and the last change to whitening, language models lose about 0.03 at a third of the rate.

## Other ranges

These were run before those two changes.

| Steps a version | 2, 8 bits | 4, 8 bits | 8 | 24 | 200 |
|---|---|---|---|---|---|
| `window`, alone 2.294: old, new | 2.035, 1.927 | 2.034, 1.924 | 2.054, 1.924 | 2.105, 1.955 | 2.279, 2.103 |
| `curves`, alone 3.2e-5 | 9.2e-5, 7.5e-6 | 1.0e-4, 7.9e-6 | 2.4e-5, 9.0e-6 | 2.8e-5, 1.8e-5 | **0.008, 0.019** |
| `bowl`, alone 0.0017 | 4e6, 0.0016 | diverged, 0.0016 | 0.0016, 0.0016 | 0.0041, 0.0016 | **0.25, 0.046** |

With little noise and only 3 to 7 versions in the whole run, both rules lose to one site. There are too few versions for the bits to adapt.

| | Result |
|---|---|
| 1 x 1, 1 x 4, 2 x 1, 8 x 1 and 8 x 12 sites; `window` and `curves`; two rates | The new rule was best in all 20 |
| `window` for 10,000 steps | 1.924, 1.763, **1.689** |
| The stand-in of 100K values, 960 sites against 96 | 0.62 of the steps to a loss of 2.02, 0.55 to 1.95, and 0.50 to 1.88 |

**Forgetting.** Fine-tuning on Python ends with losses of 2.44 on Python and 2.45 on English for one site, 2.31 and 2.46 under the old rule, and 2.21 and
2.59 under the new. So it forgets more at one rate. For an equal loss on Python it forgets less: the old rule needs three times the rate for 2.21, and ends at 2.73 on English.
With LoRA it is the other way round: 2.59 and 2.43, against 2.58 and 2.37.

**Rows that one site trains.** Through real hubs, 8 sites with their own words ended at 0.86, against 2.70 before, 0.35 with mixed words and 0.21 for DDP.
The hub gives back the root of the sites that it averages, but nothing does so across regions. [A later change](rows-of-one-site.md) halved that loss.

## The gain follows the alignment

Once [the strong directions were turned down](strong-directions.md), the gain no longer grew with age, and `curves` at a third of its rate fell behind the old rule.
At three times its rate the ConvNet was behind too, and so was every run with little noise and long versions. All three have one cause: the gain
was a guess that didn't look at the run. The leader already has the alignment, the cosine between deltas and M, and that tells them apart:

| | Alignment | Fixed gain | Following it | Old rule |
|---|---|---|---|---|
| `curves`, a third of the rate | 0.15 to 0.3 | 8.7e-5 | 6.0e-5 | 5.5e-5 |
| `window`, a third of the rate | 0.16 | 2.051 | 2.036 | 2.223 |
| `window`, three times | 0.03 | 1.918 | 1.907 | 1.999 |
| `convnet-adamw`, three times, seeds 2 and 3 | 0.05 | 0.374, 0.366 | 0.366, 0.370 | 0.366, 0.365 |
| `bowl`, 64 steps a version | -0.2 to -0.7 | 0.10 | 0.011 | |
| The stand-in of 1M, steps to its loss | | 267 | 268 | |
| The stand-in of 300K after 2,400 steps | | 1.508 | 1.510 | |

So the number of regions that the gain and the lead count on is raised to a power: 0 at an alignment of -0.1, 1 at 0.1, and 1.5 from 0.2.

With little noise it is only a partial cure. One site ends `bowl` at 0.0017 and `curves` at 3.2e-5. At 24 steps a version the rule matches both. At 64 it has
0.011 and 1e-4, and at 200 it has 0.11 and 0.002. Those runs have 3 to 23 versions of 1.2 bits, and at 200 steps `curves` ends at 0.0018 even with
8 bits and no gain. Decoding to centroids from the first version on would halve the bowl's loss at 64 steps, but costs a language model 0.02. A closing version of 8 or 32 bits changed little.

## A second seed, under today's rule

Each cell is the old rule and **the default**, with seed 2 and rounds of two steps.

| Job | A third of the rate | The usual rate | Three times |
|---|---|---|---|
| window | 2.223, **2.036** | 2.047, **1.923** | 1.999, **1.907** |
| transformer | 2.013, **1.893** | 1.917, **1.823** | 1.912, **1.826** |
| curves | 5.535e-05, **6.037e-05** | 1.677e-05, **2.66e-05** | 1.644e-05, **2.301e-05** |
| bowl | 0.002649, **0.002776** | 0.001633, **0.001655** | 0.002554, **0.001601** |
| convnet | 0.4407, **0.3935** | 0.3982, **0.3606** | 0.3763, **0.3693** |
| fine-tuning | 2.486, **2.333** | 2.314, **2.181** | 2.199, **2.113** |
| four-texts | 2.797, **2.566** | 2.53, **2.373** | 2.452, **2.357** |
| own-words | 3.346, **2.694** | 2.395, **0.06199** | 0.03031, **0.0004234** |
| lora | 2.805, **2.682** | 2.665, **2.591** | 2.587, **2.599** |
| muon | 2.06, **1.961** | 1.893, **1.839** | 1.804, **1.809** |
| window-sgd | 2.251, **2.048** | 2.045, **1.935** | 1.963, **1.895** |
| convnet-adamw | 0.4381, **0.3966** | 0.3816, **0.3515** | 0.3659, **0.3658** |
| four-texts-transformer | 2.482, **2.361** | 2.303, **2.241** | 2.313, **2.251** |

The default is ahead in 32 of 39. It is behind by up to 5% on `bowl`, by 0.012 on `lora` and 0.005 on `muon` at three times the rate, and on all of `curves`. That job's
updates have few directions and little noise, and Newton-Schulz suited it better. A plain part of 0.9 takes back half of that, and costs language models 1%.
With seed 1 it ends at 6.5e-5, 2.9e-5 and 2.9e-5: ahead of the old rule once, and ahead of one site at every rate.

| Other runs, seed 1 | The default | Against |
|---|---|---|
| A transformer of 10.7M values, 2 regions of 2 sites, 300 steps | 1.881 | 2.217 for one site, 2.034 for the old rule, and 1.936 for synchronous AdamW, all at one rate |
| A transformer of 68K values, 96 sites, 400 steps, with a fixed gain | 1.747 | 1.680 for synchronous AdamW, each at the best rate tried |
| The same for 1,600 steps, in rounds of one step | 1.562 | 1.535, each at one rate |
| The stand-in of 100K values, steps of 960 sites to losses of 2.1, 2.0 and 1.868 | 150, 186, 267 | 235, 320, 609 for 96 sites |

## Not covered

10,000 steps on any job but `window`, and that only under Newton-Schulz. Faults other than [a long cut](long-cuts.md).
