# Broken members

**The problem.** One site of nine with flipped gradients kept its share, and raised the final loss from 1.72 to 1.78. One with random gradients
was never named, and was credited in full. Their updates have the usual size, so [the size limit](one-bad-site.md) sees nothing.

The rules of this page still struck sound sites, and [have since changed](sound-evidence.md).

## The obvious rule strikes sound sites

We meant to strike a site that steadily disagrees with peers who agree among themselves. Before building that, we had real hubs dump 4,096 values of each update.
The job was `bench/client/broken.py`: a transformer of 140K values on bytes, with AdamW and 512 tokens a step. One site of three in a region
differs from step 100 of 400. Figures are cosines over 8 steps, near step 140, from one run each.

| The odd site | With its neighbours | The neighbours with each other | With the other regions | With itself, 24 steps before |
|---|---|---|---|---|
| Flipped | -0.62 | 0.65 | -0.03 | 0.66 |
| Random signs | 0.00 | 0.20 | 0.00 | 0.10 |
| 1% of the gradient is huge | 0.02 | 0.21 | 0.00 | 0.15 |
| Random bytes for text | -0.33 | 0.42 | -0.01 | 0.84 |
| A file of zeros | -0.09 | 0.17 | -0.02 | 0.63 |
| **Russian** | **-0.18** | 0.27 | 0.01 | 0.67 |
| **C headers, from step 0** | **-0.28** | 0.30 | 0.01 | 0.78 |
| Muon | 0.12 | 0.20 | 0.20 | 0.25 |
| SGD | 0.12 | 0.16 | 0.13 | 0.05 |
| An eighth of the batch | 0.06 | 0.11 | 0.06 | 0.14 |

A site with another language disagrees steadily, and *makes* its peers agree. It pushes the model its way, and they all push back. The rule would have struck
the very members whose data is worth most. Garbage sits between Russian and a flip, so no rule of ours strikes a bad data file. `status` names it.

## What we tried to tell a flip from other data

| Idea | Result |
|---|---|
| The site's agreement over its peers' | -1.0 for a flip, and also for C headers |
| Curvature: a sound site pushes back on its peers' noise, so a flipped one should go along with it | Our best guess, and wrong. After taking out each site's own past, two sound sites had 0.06 to 0.10, a flip 0.006 and Russian 0.008. Within ten steps a flipped site runs off in a direction of its own |
| Signs in place of values, which would be cheap | Random gradients kept an agreement of 0.03, and were never found. Flips were weaker |
| Refuse the site for a while, and see if the disagreement stays | It would tell them apart, but costs a sound site its share. It is kept only as the way out of a wrong quarantine |
| Take each patch's mean out first | It hid the stand-in's flip (-0.30 for -0.58), and narrowed the margin below. Only the whole swatch's mean is taken out |
| **The mirror: the cosine with what the neighbours have in common** | Chosen. See below |

The push back grows with the odd site's share, and so does the mirror. These are the lowest over 4 steps, with each patch's mean taken out:

| Sites in the region | Flipped | The worst other data | The bar |
|---|---|---|---|
| 3 | -0.84 | -0.55 | -0.68 |
| 6 | -0.61 | -0.30 | -0.43 |
| 12 | -0.43 | -0.21 | -0.31 |

The share is that of all who dissent, since three Russian sites are pushed back three times as hard. A tug between data also nears -1 as a job converges. So the mirror must come
within 20 steps of the site's last agreement, and the site must not follow its neighbours' swings. A new head takes only a site that is new to the ledger as sudden, or each failover would put old tugs on trial.

We replayed 42 recorded runs with the bars scaled. From 0.7 to 1.15 times, the same sites were struck, and no sound one. At 0.6 the garbage was struck too.
That margin is from one small model and the stand-in. It is not known for a large one. In `examples/gpt`, [most flips stay under the bar](bugs/wrong-sign-is-missed.md).

## Noise

Other data passes through an agreement of zero, but holds its course for far longer than momentum explains. Random gradients don't.
Our first rule tested the mean agreement, and struck a sound site in a job where all trained on garbage. Real gradients have most of their noise in a few directions,
so their cosine swings by 0.05, where chance is 0.016. The rule now wants the root mean square near chance, and peers whose agreement is steady.

A site that has always agreed less, as with SGD, is held to its own usual ratio. At first that let a site that was random from its start excuse itself.

In `examples/gpt`, other data holds a far weaker course, and [was taken for noise](bugs/other-data-is-taken-for-noise.md). So only distant stints now measure the course.

## Regions

The leader could have judged deltas, from swatches in the reports. On the stand-in's links that is several percent of its budget (calculated).
But each hub already has the step, and knows its own share of it. The rest is the other regions' work. So each hub judges its own sites against that, and a broken region is
only all of its sites being broken. That also serves regions of one or two, and needs no second way to recover. A tally has one more float, by which hubs know that the others agree.

That work is whitened, so the figures are small: -0.1 to -0.25 for a flipped region, and down to -0.07 for a Russian one. A flipped region also makes the sound ones
disagree with "the rest". So the witnesses must have most of the shares, and the evidence must last until their own figures have come.

## What "doesn't count" means

| Option | Trouble |
|---|---|
| A share of zero | The ledger would call the work applied, its samples done and its tokens earned. Each would need an exception |
| Throw the site out | It could never show that it has recovered |
| **Refuse each update** | Receipts, `leave`, the books and leases already tell the truth about a refusal. The site also takes the regional model again, so it is judged on the same weights as its peers |

An operator's cap lives in the cluster file. A quarantine lives in the ledger, since it must hold when the region's own hub is the trouble. Like a pin, a wish names the last change that it knew of, so a late report undoes no release.

## Results

One site of nine goes wrong at step 100 of 400, in a Llama of 120K values that the rule was not tuned on. One run each:

| That site | Final loss before | Now | Its steps that still counted |
|---|---|---|---|
| Leaves | 1.72 | 1.728 | |
| Random | 1.74 | 1.728 | 37 |
| Flipped | 1.78 | 1.726 | 16 |
| Flipped, and claims 128 times its tokens | 100 | 1.732 | 18 |

Twenty runs with a new seed and other shapes struck no sound site. They missed a flipped site with one neighbour, a corrupt one with one neighbour and one other region,
and twice a region that was flipped from its first step. Such a region runs off before any witness is heard, so a strong opposition is now remembered.

**The stand-in is mostly out of reach.** With 32 tokens a step, its sound sites agree by 0.4 at first, and by 0.02 after 100 steps. A flipped or random site is found if it is so from the start.
One that breaks later is not, and the lab's corrupt site keeps most of its agreement. With 36 sites and 3M values, three flipped sites that were never found cost about 3% of the time (one run, on a busy machine).
With 36 sites and 1M values, the main job's `broken` form reached a loss of 2.0 after 49.1 s, and `absent` after 49.0 s (one seed, on a busy machine).

**Cost.** The new functions took 0.7% of a hub's profile, with 12 sites of 10M values. That leaves out decoding 64 tiles of each delta. Patches travel as bytes, since floats would add
4% to the link of a head with 12 stripes (calculated).
