# Why sites rang, and the cure

## The problem

SGD with a momentum of 0.9, at an eighth of the rate that one site bears, diverged on two regions with idle links. It converged
with a slower beat, with no momentum, or in one region. With Adam and little noise, four sites ended 2 to 3 times above one.

## The linear model

Take one direction of a quadratic, where the rate times the curvature is a. A site with momentum b is a lightly damped
oscillator: its frequency is w = sqrt(a), and it loses (1 - b) / 2 of its amplitude a step, which is 5%. Every correction from
the hub moves its weights and leaves its velocity alone. A correction of c times the site's own work, D steps late, adds
about c w sin(w D) / 2 to its growth. Some curvature always has the worst phase, so a sudden correction rings once c w exceeds 1 - b.
One that is spread out at k a step adds at most c k / 2 at any frequency. That suggested the cure.

The loop splits into three modes, and each has a late correction of its own:

| Mode | Its late correction |
|---|---|
| All sites together | The lead, less the own share; and any gain at the hub |
| Regions against each other | A region's own work is taken back when the mean arrives. Plain averaging has this too |
| Sites against each other | The same, when a round's model arrives |

We simulated each mode exactly, for 115 values of a up to 1 and delays from 2 steps to a period plus 6. These are the worst growth
rates in percent a step, for all together and for regions apart. Regions move `pull` of the way to each new prediction.

| Steps a version, T | 2 | 4 | 6 | 8 | 12 | 24 |
|---|---|---|---|---|---|---|
| The whole way, as before | 11, 15 | 8, 12 | 4.5, 8 | 6.4, 3.6 | 2.8, 2.9 | 0.8, 0.6 |
| T / 16, up to 0.5 | -0.5, -1.3 | -0.5, 0.4 | 0.4, 1.1 | -0.1, -0.1 | 0.1, -0.2 | 0, -1.2 |
| T / 24, up to 0.5 | -0.4, -2.5 | -0.4, -1.3 | -0.2, -0.8 | -0.2, -1.6 | 0.1, -0.2 | 0, -1.2 |
| 0.2 in each round, in the fold | -0.1, 0.4 | 0.9, 1.7 | -0.3, 0.8 | -0.1, 0.1 | 0.1, -0.5 | 0.1, -0.8 |

So the main job's own links were unstable too. Adam hid it, by shrinking its steps in the directions that rang.

## What was built

**The pull** is T / 24, and rises with the square of T from 6 steps, to 0.5. It needs no new vector, since R is its state.
A test runs the product's constants on this model, and shows that it diverges without the pull.

| Option | Result |
|---|---|
| T / 16 | Our first choice. The first model let a slice discount the round that closed with it. The product can't, and the test rang at 4 and 6 steps |
| T / 24 throughout | Cost the main job 7% at 1M values (306 steps against 285), nearly all of it between 0.33 and 0.5. Hence the square |
| The whole way from 16 steps | Rang at 24: a correction that is nearly a period late has no time to fade before the next seal. A cap of 0.5 also helps a language model there, 1.907 against 1.916, and at 100 steps 2.25 against 2.41 |
| An own share of 0.5 and a lead of 1 | Still rang, at 2 to 3% a step |
| A least period | Not tried in full. The model is stable only from about 24 steps |

With the pull, the lead needs no warm-up. A lead of min(1.35, sqrt(N)) from the first step beat the old ramp from 0.6 in 12 of 14
settings, so the harm that we once put down to overshooting the first steps was probably ringing.

A region now [doubles the pull](echo.md) while it sees that nothing swings.

**No gain at the hub where sites agree.** The first whitening made a step of 1.55 times the sites' update. That rings in a single region:

| The hub's gain where sites agree | 1.55 | 1.25 | 1.1 |
|---|---|---|---|
| Stable up to a of | 0.14 | 0.32 | 1.3 |

We settled on 1.1, and it was still too much: a momentum of 0.95 diverged through real hubs, and ends at 2e-7 with 1. The strength is
now tied to how much the sites differ, so noisy rounds lose nothing.

Through real hubs the bowl now ends at 8e-8, and the low-noise job at 8e-6, against 3.2e-5 for one site.

## The codec's noise rings too

This was the entropy codec. Under the [dither](dither.md), the same alarm halves the feedback.

Decoding coarse frames [at their full size](delay.md) is worth 5.5% on the main job, and adds noise. Sites that converge within a
period undo that noise, their deltas carry the undoing, and coding those makes new noise.

| Final loss at 1.2 bits, two regions | Bowl, 8 steps | Bowl, 24 | Curves, 24 | Curves, adaptive beat |
|---|---|---|---|---|
| One site alone | 0.0017 | 0.0017 | 3.2e-5 | 3.2e-5 |
| Full size | 0.155 | 0.87 | 7.6e-4 | 1.1e-3 |
| Full size only at the regions | 0.0016 | 0.17 | 9.4e-5 | |
| Centroids | 0.0016 | 0.0024 | 6.1e-5 | |
| 2.5 bits at the same period | 0.0016 | 0.0016 | 1.3e-5 | 1.1e-5 |
| Bits that follow the alignment, with the period that they need | 0.0016 | 0.0016 | 2.1e-5 | 1.9e-5 |
| **Centroids and no stretch, while the alignment is under -0.01** | 0.0016 | 0.0026 | 1.9e-5 | 1.9e-5 |

The alignment is the cosine between a region's delta and M. It is 0.06 to 0.12 for a language model at 8 steps a version, about 0 at 24,
and -0.04 to -0.7 in the failing runs. A language model's loss is the same under both of the last two rules: 1.994 at 8 steps and 2.021 at 24.

**Raising the bits was our first cure, and it was wrong.** They rose from 1.2 to 2.5 as the alignment fell from -0.005 to -0.03. We took
pure noise to have an alignment of 0, which holds only for centroids. Let a frame send q and leave e, which opens the next delta. Centroids
make q and e orthogonal. At full size e is orthogonal to q + e instead, so their product is -|e|^2, and every delta takes back a part of the
last one although no site undid anything. Synthetic runs therefore raised the alarm, and it doubled their period: with one thin link,
25 versions instead of 40, and in a crash loop a gap of 13.2 s instead of 6.3. The main job's 99th percentile went from 3.4 to 4.8 s at the same time,
but we haven't shown that this was the cause: in virtual time, at 300,000 values and for 400 steps, neither rule ever fires.

The hub can't take that part out of the signal without a vector for e alone. So the alarm now removes the added noise itself, in deltas and
steps alike. A false alarm costs at most the 5.5% and never lengthens the period, and a fixed `wan_bits` is covered too. The price is the bowl
at 24 steps. The cure removes its own cause, so a negative alignment recovers slowly: without that, the bits swung every 8 versions.
Synthetic runs now make 41 versions with the thin link, and the gap is 5.6 s. They use centroids, so a run that ends with no closing version
holds about 0.54 of its last deltas, and the lab's replay of matrices has to allow for that.

## Left

- Inside a region the third mode is stable up to a = 1 with rounds of 2 steps, and 0.28 with rounds of 4 and a reply 2 steps late. One
  site bears 3.8. Rounds of one step bear 1.9, and a region [makes them when it has time](delay.md). For the rest, the linear model offers two cures: sites that
  merge a fifth of the gap in a round bear 3.6, and rounds of 24 steps bear 3.5. Either would cost noisy jobs far more than the pull, so it needs an
  alarm, such as a mean that is far smaller than independent updates would give. That was not built.
- The pull is sized for a momentum of 0.9, and 0.95 passed at a = 0.5. For 0.99, sites would have to report theirs.
- Runs that set their own outer constants have no pull.
- We don't know the alignment of a large model after many thousands of steps. If it is negative, the run loses what the full size gains, and the beat's stretch.
