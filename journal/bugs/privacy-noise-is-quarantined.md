# A site that adds noise for privacy was quarantined

**Found by** reading [the rule for noise from the first step](../sign-trials.md#noise-from-the-first-step). The older rule had the same mistake for a site that turns its noise on later.

**How it showed.** A site clips its gradient and adds Gaussian noise, as in DP-SGD. Its agreement falls to nothing, it has no course and no grain, and all its work is refused.

**Cause.** The rule asked only whether the updates had lost every trace of a direction. Enough added noise does that too, and no test of agreement can help: for any number of steps, some level of noise passes for none.

**Fix.** Added noise hides the sizes of a gradient along with its signs. Scrambled or corrupt gradients keep the sizes: a row that the batch hardly touched still hardly moves.
So a quarantine now also needs **uneven** updates. We compare the mean squares of neighbouring patches in one tensor, in units of what chance gives. Four stints in a row must be over 1.25.

| Gradients, in a transformer or the stand-in | Unevenness |
|---|---|
| Noise of 5 to 300 times the clipped gradient's length: from the first step, turned on or ramped up, under AdamW, SGD or Muon | 0.6 to 1.2 |
| Laplace noise, under SGD with no momentum | 1.0 to 1.3 |
| Random signs | 1.2 to 3.7, and in one run 1.0 to 1.4 after 100 steps of them |
| 1% corrupt | 1.3 to 2.5 |

The condition is only added, so it can refuse nobody who was spared before.

| Also tried | Result |
|---|---|
| Undoing the rule for the first step | It leaves the site that turns its noise on later, and misses the site of `scenarios/broken.toml` |
| How each patch's size changes over 28 steps | Noise has 0.9 and random signs 1.1 to 1.7. But it is high for 28 steps after noise is turned on |
| The same over both halves of that time | Random signs fall to 1.0 to 1.3 |
| Cutting large gaps off, in place of knowing where tensors begin | Random signs show mostly in a few idle rows, and fall to the level of noise with a rate for each tensor |

**Agreement over a long time** was tried as a way to keep catching even noise. Pure noise should agree by nothing, and a noised gradient by a little. This is the mean agreement with two neighbours, who agree by 0.2, in three seeds:

| The odd site | Over 60 steps | Over 600 steps |
|---|---|---|
| Pure noise | -0.005 to -0.001 | -0.006 to -0.001 |
| Noise of 3 times the clipped gradient's length | 0.016 to 0.020 | 0.012 to 0.016 |
| 10 times | 0.004 to 0.007 | 0.002 to 0.006 |
| 30 times | -0.002 to 0.002 | -0.003 to 0.002 |

At 30 times the two overlap, and more steps don't part them. DP-SGD with a noise multiplier of 1 adds 47 times at this job's batch. So that test would still refuse such sites.

**Both kinds of error,** in 20 runs of `bench/client/broken.py` with new seeds, texts, layouts and widths:

| Sites | Quarantined |
|---|---|
| Sound, with noise of 5 to 1,000 times, under AdamW, SGD or Muon | 0 of 6. Two of them were also run before the fix, and both were quarantined |
| Sound, with a violent change of data under a momentum of 0.95 to 0.99 | 0 of 3 |
| Random or corrupt | 5 of 6. The miss had [long versions](long-versions-hide-noise.md), and is missed without the fix too |
| Flipped | 4 of 5. The miss had a momentum of 0.5, and is missed without the fix too |

**Cost.** With one such site among four, the loss is now 2.224, where its quarantine gave 2.19 to 2.21. With one random site of nine in a Llama it is 1.730, and was 1.729.
Random signs that have become nearly even are found late, or never. Gradients that a fault replaces by even noise are no longer quarantined, since they are just what such a site sends. `status` names the site. Noise at one site of nine cost 1.3% of the loss.
Two scripts of the independent tests use such noise for a fault, and so fail. Copies whose noise is uneven, and whose sound steps have grain, pass. Privacy noise that is added only to the rows that a batch touches is uneven, and untried.

**Tests.** `Jury.NoNoiseThatASiteAddsForPrivacyIsRefused`, `Direction.NoiseIsEven*`, and `test_a_site_that_begins_to_add_heavy_noise_for_privacy_loses_no_work`. `Jury.KnownBugGradientsThatAreReplacedByEvenNoiseAreFound` is expected to fail.
