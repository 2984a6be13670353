# Whitening at the hub

## The problem

With 96 sites, the rule of b76baea needed 2 to 2.6 times the steps of synchronous AdamW, and links 1,400 times faster
saved only 17% of the time. So the update rule was the limit, not the network.

Two things hold it back. Averaging n noisy Adam updates shrinks them by about the root of n, so the model moves less
than it would under data-parallel AdamW, which normalizes after averaging. And a gain that makes up for this is capped
by a few strong directions of each matrix, which ring once the delayed gain is too large for them. All other directions
then learn too slowly.

An earlier study in PyTorch found the way out, and a throwaway in the hub confirmed it at 0.55 to 0.64 of the time:
even out the directions of each round's mean update, and give the result the size of one site's update. This entry is
about building it for real and tuning its form. [Ringing](ringing.md) has its stability, and [delay](delay.md) the limit after it.
A [damped inverse](strong-directions.md) has since replaced the iterations.

## How it was measured

Unless it says otherwise, a figure is the step at which `headwater-study` crosses a loss, with 96 sites and one seed.
At 1M values the loss is 1.868, which b76baea's rule reaches at about step 588. At 10M it is the main job's target.
A second seed moved these figures by 2 to 3%, so smaller differences mean little. Some options needed a private patch.
The runs were made while the outer constants were changing, so compare only within a table.

## What was built

- **A panel is some whole rows of one matrix, in one stripe.** Shards, digests and the stored format don't change. A row
  that a stripe's end cuts through is only averaged. Tensors say what they are (`TensorKind`), because the stand-in's
  tiles look like a convolution, and a Conv1d like stacked experts.
- **It happens in the fold, and only there.** Everything after the fold stays linear and elementwise, so the products may
  use FMA and bf16, and differ between processors, while every hub still applies a version bit for bit.
- **Sizes come from the updates' own squares.** The fold sums `w d^2` beside `w d`. That gives each row's size at the
  sites with no sampling, and shows exactly which values no site moved, which then get no step.
- **Each row is scaled on its own.** On the stand-in that changes nothing (332.4 against 332.7 for one factor a panel).
  It is there for embeddings: an idle row holds only the codec's error on its weight decay, and whitening would raise that
  to the size of real work.
- **Weight decay is reported, taken out, and put back divided by the outer gain.** Carrying it in the manifest and
  applying it exactly was the other design. It needs a number for each tensor in every delta, version and prediction,
  for a difference that is only a delay of the decay by the momentum's memory.

## Strength

| At 1M, from plain 0.3, white 1.25, gain 3 | Steps |
|---|---|
| As it is; with seed 2 | 332; 322 |
| White 1.8 | 322 |
| Plain 0 | 322 |
| Gain 2; gain 4.5 | 330; over 400 |
| Lead 0.9 in place of 1.35 | 361 |
| Memory 25 steps in place of 45 | 382 |
| Warm-up 100 steps in place of 200 | 339 |
| `own_share` 0.9 | 329 |
| Whitening 2 s minus the last s | 327 |
| Versions read as G plus half the look-ahead | 336 |

| At 1M, from plain 0, white 1.6 | Steps |
|---|---|
| As it is | 315 |
| The lead starts at 1, not 0.6 | 303 |
| Memory 80 | 312 |
| Embedding and head at 0.4 of the strength; the embedding at 2.5 | 316; 313 |
| Plain -0.5 | diverged |

A negative plain part looked like a way to press the strong directions further. It turns their feedback around.
Beyond a strength of about 1.8 nothing more is gained (288 to 290 for 1.8, 2.1 and 2.5). At 10M, 1.8 took 268 steps and 1.25 took 281.

## Panel height

| Rows, at 10M (matrices of 544 x 2176) | Steps | ns a value, 544 and 2176 columns | At 13B's 5,120 columns: bf16, fp32 |
|---|---|---|---|
| 128 | not run | 4.8, 2.4 | 2.1, 4.0 |
| 256 | 268 | 17.5, 6.4 | 4.8, 7.8 |
| 544 (timed at 512) | 256 | 67, 16.5 | 10.6, 17.7 |
| Whole matrices | 255 | | |

The costs are of four iterations on one loaded Zen 5 core (`bench-whitening`). Halvard's hubs fold 16G values a second, so
each nanosecond is 16 cores a region. Doubling the height buys 4% for 90 more cores, so 256 stays. Whole matrices of 5,120
rows would cost about 150 ns a value, or 2,400 cores, and are out of a CPU's reach (calculated).

## Iterations

Each iteration is a polynomial in the Gram matrix, so all of them run on that small matrix, and the panel is read twice.
Only those two products use bf16. For a panel that is nearly square, the small products are most of the cost.

| At 1M | Small products | Steps |
|---|---|---|
| Muon's coefficients four times, scaled by the Frobenius norm | 13 | 282 |
| Three fitted to 0.01 to 1, scaled by a bound from the squared Gram matrix | 9 | **280** |
| Three fitted to 0.02 to 1 | 9 | 287 |
| The first two of those | 5 | 289 |
| Two fitted to 0.04 to 1 | 5 | 308 |

How far down the spectrum the iterations reach matters, and how flat they leave it doesn't. The coefficients come from a
Remez fit of each quintic to the range that the one before it leaves, with half a percent of room at the top.

## The kernel

oneDNN has bf16 products, but would be the largest dependency by far, and brings its own threads. Debian's OpenBLAS predates
this processor. Eigen picks its instructions at compile time. All three products have the form transposed(A) B on strips
of 32 columns, so one inner loop on Highway serves them, with one more for AVX-512 BF16, which Highway 1.0 lacks. On wide panels
bf16 takes 0.55 to 0.6 of fp32's time. It is chosen only on AMD, since Intel documents no higher rate for it than for fp32; that was not measured.
[Fixed point](data-path.md#second-pass-instructions-and-trips-to-memory) has since replaced bf16.

## Whitening at the owner too

| At 1M | Without | With |
|---|---|---|
| Panels of 256 rows, from the first table's base | 332 | 314 |
| The same, from the tuned base | 289 | 276 |
| Panels of 32 rows, about one shard of the main job | 332 | 336 |

It is worth 4 to 5%, but only if a shard holds whole tall panels. The main job would then have about 70 shards of unequal size in
place of 256, every digest would need a migration, and the step would no longer be linear in the deltas, which
the discounts and both exactly-once checks rely on. It was left out.

## The upload's codec

Whitening raises weak directions, and in those the LAN codec's error is no longer small.

| Bits up, down, at 1M | Steps |
|---|---|
| Lossless; with seed 2 | 290; 284 |
| 8, 8 | 291 |
| 8, 4 | 290 |
| 4, 8 | 304 |
| 4, 4; with seed 2 | 304; 292 |

## In the real system

`halvard.toml` at `ad50fc2`, on an idle Zen 3 machine with no bf16, one run each:

| | Seconds | Busy | Busiest hub's cores |
|---|---|---|---|
| 4 bits inside a region | 127 | 0.957 | 1.3 |
| 8 bits | 147 | 0.874 | 1.5 |
| 8 bits, and 0.9 between regions | 135 | 0.929 | 1.5 |
| 4 bits, rounds of one step | 147 | 0.884 | 1.5 |

The study had 8 bits 4% ahead of 4, and rounds of one step 7% ahead of two. The real run reverses both, because the sites and hubs share 32 cores and
each extra byte is paid for in sites' steps. The defaults became 5 bits up and 4 down. Against b76baea they then took 139, 126 and 120 s, for over 275, 254 and 243.

The study predicts about 110 s at that busy share. The likeliest cause of the rest is that a real site gets its model back after one or two steps,
where the study always takes one. That was not checked.

A hub takes about a third more CPU than b76baea's. That is net of a cheaper data path, and the rule's own share was not measured. By its 1,700
operations a value it is about 0.3 to 0.4 of a Zen 3 core a hub, which would be 35 to 45% on top of the rest.

How the gain holds on wider matrices is still open. At 10M values, panels of 256 rows lose 5% against whole matrices, and nothing wider was run.
