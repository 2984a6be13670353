# Residuals that hold only noise

## The problem

The dead-zone codec rounded small values to zero, so what it left was work: 0.83 of a small delta, beside one nine times its share.
A reboot, a takeover or a restore dropped that work, though the ledger said "applied". We had guarded it like data, and each guard patched
the one before: rests, then [arrears](bugs/rest-takes-the-next-share.md), then [copies for crashes](bugs/crash-drops-residuals.md), then notes of handovers.
None could outlast a lost machine.

[The dithered codec](dither.md) makes the error zero on average. This page is about what the hubs do with that.

Four tests showed the old fault. Each measures how many times a version holds some work.

| Test | Ledger | Before |
|---|---|---|
| A delta with a share of a tenth, in its own version | 0.1 | 0.012 |
| A small change in a busy block, in its own version, at 1.2 bits | 1 | 0 |
| The same change, after a reboot and a closing version | 1 | 0 |
| A small change through the site's codec alone | 1 | 0 |

Our first test of a reboot used one Gaussian delta, and passed on the old code. That codec scaled its levels up until a Gaussian delta had its full size, so only small work showed the bias.

## Where a region's rest lives

Noise is harmless at its own share, but the rest goes out at the next delta's. A delta that is 1,000 times too large, and is limited, would put noise of 600 normal deltas into the model.

| Option | |
|---|---|
| Leave the rest in A, as before | It can't be told from new work, so it can't be scaled. The drift and the size limit would see it. The prediction would hold 0.7 of it |
| Scale it by the share that its delta got | The head must know that share before the next seal, and a cut can be made again. It is arrears once more |
| **Keep it apart, and cap it at twice the squares of the new work** | Chosen. It needs no share and no message. It takes 1 byte a value, where arrears took up to 6 |

A delta holds minus the last one's noise, and M holds plus it. By our estimate that would lower their cosine by about 0.1, which is all of its usual value. So the cosine
and the prediction use a copy of the work at 8 bits, not the pieces.

An owner used to undo an abandoned step's change to E, for which it kept the pieces. It now drops E.

## A rest waits for its verdict

That cap also dropped the noise of a sound, long delta that a short one followed, and [exports kept it](bugs/dither-noise-stays.md).

| Option | |
|---|---|
| No cap | The noise of a limited delta would count in full |
| A cap for each step of work | An owner doesn't know the steps, and a delta of zeros has none |
| Keep what the cap leaves in a second vector, until the verdict | At 0.5 bits the cap always binds, so that vector would never empty |
| **The cap also counts recent work, times what its verdict left of it** | Chosen. While a far larger delta has no verdict, the whole rest waits. It takes one number in each adoption, and deletes the second vector that closings had |

An owner's work always counts in full. Half feedback now drops only half of what the new work could have undone. These are final losses at 1.2 bits in virtual time, on one seed.

| Job | Before | After |
|---|---|---|
| The stand-in, with 300,000 values on 12 sites for 600 steps. Seeds differ by 0.007 | 2.026 | **2.028** |
| `transformer`; `window` | 1.819; 1.914 | 1.814; 1.913 |
| `transformer` on 2 sites for 100 steps, with decay and without | 2.537, 2.449 | 2.536, 2.444 |
| `rare-words`; `own-words`; `lora` | 0.3096; 0.0659; 2.590 | 0.3094; 0.0659; 2.589 |
| `bowl`; `curves` | 0.00178; 2.02e-5 | 0.00165; 2.02e-5 |
| `bowl` at twice its rate, in 12 layouts and periods | | The same to 0.4% |
| `curves` at three times its rate, 200 steps a version | 2.6e-4 | 2.5e-4 |
| `window`, 200 steps a version | 2.086 | **2.092** |

## The site's codec

It rounded to the nearest level, so a change under a 30th of its block's largest value waited at the site without limit. It now rounds at random.
The format is the same, zeros stay exact, and the error's squares double, to about 0.5%. The random numbers come from the bits of each block's largest value,
so a GPU gives the same codes as the host with no seed.

Two cases go to the nearest level all the same, so the mean is right only to a 128th of the value or of a step.

- A step is rounded up to bf16, so 6% of a block of equal values would fall a whole level.
- Idle columns beside busy ones hold float rounding of a 2,000th of a step. Now and then that became a whole step, which whitening kept from cancelling. They drifted by 0.0013 of their size, over a test's limit of 0.001.

A leaving site's last rounding is only noise now, and is no longer sent.

## Closing deltas

They gained 0.000 to 0.005 of loss on eight short jobs, and they are gone. The cost is that an export keeps each region's last noise. A run of one single delta
at 1.2 bits is the worst case: its export was off by under 0.15 of the delta's length, and now by about that length, in no direction of the work.
A last delta that is known to be one has 4 bits. [The closing version has since taken that noise back](bugs/dither-noise-stays.md).

## Thin links

The old codec went down to 0.25 bits. These are final losses of the study with 24 sites and 1,200 steps, on links of two thirds of the usual rate, so bits and period rise together.

| Bits | 0.6 | 0.8 | 0.9 | 1.0 | 1.2 |
|---|---|---|---|---|---|
| Seed 1 | 1.894 | 1.820 | 1.803 | 1.801 | 1.803 |
| Seed 2 | 1.887 | 1.813 | 1.799 | 1.798 | 1.802 |

So a step has at least 0.9 bits. A thin hub's delta may have 0.5, since its noise counts only at its share. A sketch keeps the old codec: no version holds it.

At 0.5 bits a fifth of a link needs 1.5 periods for a delta, and then idled until the next cut. It had 10 deltas applied in a minute, where the test asks for 11.
Such a hub now seals as soon as its last delta has left. No queue can form, since cuts come faster than its deltas.

In `bench/run uneven one-of-5` the thin region keeps 0.931 of its work at a discount of 0.63, and the period is 3.05 s. Before, these were 0.932, 0.63 and 3.02 s.
That is one run each, on a busy machine. Its sites are synthetic, so what 0.5 bits of one region cost a real loss was not measured.

## What the change brought to light

- **Steps can be larger than deltas.** The leader judged links by the size of deltas. Sparse deltas took 870 bytes and their step 1,600, so two hubs never caught up (`--uneven --seeds 3`). It now takes the larger.
- **The first version had 1.2 bits on any link,** since a round's time was unknown. Its delta is often the largest, so the cap kept its noise for good.
- **A new leader cut as soon as all hubs but one had reported.** After an outage the last hub came 12 ms later, missed two cuts, and delayed the outage's version by 15 s. The leader now waits for it, unless it is the former leader.
- **Closing deltas had also kept a stopping run waiting** for hubs that fetch their steps. Two of 32 then ended without the last version. A stop now waits for those itself.

## The checks

The simulator reads each step from a disk, and subtracts its deltas. It sums that error along each delta, block by block, and divides by the root of the terms' squares. This needs no figure for the noise.
On the old codec all eight pace tests that we tried fail it.

The lab keeps a snapshot of each version, and judges each delta in the first that holds it. At 1.2 bits a single step's noise has about five times its work's squares,
so one delta is judged only to about a quarter. Each region's deltas together, and each delta in the last snapshot, are judged far more closely. The allowances of 30% and 60% are gone.

We expected the marks to be nearly exact, since zeros give them a frame of their own. They are, in a model of 40,000 values. With 2M values a mark is off by 0.3 at 1.2 bits, and by 1.5 at 0.5,
which is within the stated noise. So the check measures the marks' scatter within each delta, and caps that at the stated noise.
The cause was found much later, and was the lab's. Its zeros were always 1,024 values, since the lab's own `kTileValues` hid the codec's. So in a large model the marks shared their frame with a busy matrix.
Through real hubs with 2M values, a mark is off by up to 0.03 beside busy values, and by 0.0002 behind a whole frame of zeros. The lab's marks summed to 0.999 of their due, so no work was lost. The lab now has the right gap.
A mutant that holds a fifth of each step back for one version fails both checks.
