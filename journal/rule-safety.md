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
The hub gives back the root of the sites that it averages, but nothing does so across regions. A cure needs each row's size at each site, and the same at the owner.

## Not covered

A transformer of 10M values: the job is there (`bench/run rule large`), but didn't finish on a shared machine. The largest tried are the stand-in at 10M, and
82M values for 100 steps of fine-tuning. Nor were a second seed of the first table, 10,000 steps on any other job, or faults other than [a long cut](long-cuts.md).
