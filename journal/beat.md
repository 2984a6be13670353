# The adaptive beat

## Problem

Frequent versions pay while the model moves fast. As the learning rate decays they buy less, and cost the
same bytes. The aim was 25% fewer bytes than full pace over a decaying run, for at most 0.5% of final loss,
no worse than a fixed beat of equal bytes, and no stretch at a constant rate.

Hubs aren't told the learning rate. They see drift: a delta's size for each square root of its steps.

## What drift does

The first rule stretched the period by 0.5 x peak / drift, up to 3 times. It assumed that drift follows the
learning rate. It doesn't:

| Run | Drift, as a share of its highest mean over a few versions |
|---|---|
| Stand-in of 300K, linear decay | 0.85 at 40% of the run, and 0.5 only at 70% |
| Stand-in of 1M, linear decay | Still 0.89 at half of the run |
| Stand-in of 10M, constant rate | Dips to 0.88, then rises by half over 1,500 steps |
| Transformer of 0.94M, constant rate | Dips to 0.74 after the warm-up, then recovers |

So for half of a decay, drift looks like a constant rate's. Any rule that leaves a constant rate alone must
make all its savings in the last 40% of the run.

## Options

`bench/run links beat`: the stand-in at 1M values, 8 regions of 2 sites, 1,200 steps, 1.2 bits, Halvard's links
scaled and time compressed twice. Final loss for seeds 1 and 2. The machine was busy, so tokens vary by 2%.

| Beat | WAN MB | Saved | Thousand tokens | Final loss |
|---|---|---|---|---|
| Fastest | 336 | | 592 | 2.0073, 1.9886 |
| Fastest, again | 339 | | 601 | 2.0018, 1.9802 |
| A. (0.8 peak / drift)^3, up to 3 times | 276 | 18% | 590 | 2.0095, 1.9904 |
| B. (0.8 peak / drift)^8, up to 5 times | 242 | 28% | 598 | 2.0167, 1.9959 |
| C. As B, from 0.9 of a peak that lasted 100 steps | 243 | 28% | 591 | 2.0210, 1.9993 |
| Fixed, 2.5 s | 246 | 27% | 598 | 2.0117, 1.9923 |

B would have stretched the transformer's period at a constant rate, by up to 1.9 times. Replaying its
logged drift with C's peak gave no stretch in seven runs of a few hundred steps, nor in two of the
stand-in's, whose lowest share was 0.90. `bench/run links steady` confirms it on the stand-in: 1.80 s at first, 1.78 s at last.

B and C measure a delta by itself, where A divided by the size of the weights. The stand-in's weights keep
their size to within 5%, but weights that grow would have looked like a model that settles.

## Outcome

C (commit `10f3723`) meets the target for bytes and misses both for loss: 0.6% and 1.0% above the two runs at
full pace, and 0.4% above the fixed beat, which had 1% more tokens. A was within 0.1% of full pace at equal
tokens, and missed the bytes. No rule that we tried met both.

**The default is A's curve on C's peak**, since the loss is what users count and the budget holds either way.
On a calmer machine that sent 282 MB against 335 at full pace, which is 16% less, and ended at 2.0068 and 1.9882
against 2.0046 and 1.9844. It was not compared with a fixed beat of equal bytes.

We expected late versions to be nearly free, and tuned for bytes on that belief before the fixed beat had been
run. But the last versions of C hold about 40 steps each, and that costs more than 12 steps a version
throughout. For a run whose length is known, a fixed `beat` is at least as good a way to save bytes. Where
bytes are free, use `"fastest"`.

Not tried: having sites report their learning rate, which would let the stretch start early and stay mild.
Not known: whether drift at a constant rate stays above 0.8 of its peak over many thousands of steps.

## Under whitening

Whitening sizes a round's step by the sites' own updates, so drift now follows the learning rate closely, and the same curve saves more. On the
stand-in of 300K values with 96 sites and 2,400 steps, in virtual time and from one seed, the closing version's loss is:

| Beat | Bits a value | Loss |
|---|---|---|
| Fastest | 363 | 1.5131 |
| Adaptive | 269, or 26% less | 1.5211, or 0.53% more |
| Fixed, 10.9 steps | 267 | 1.5195 |

So it now meets the target for bytes, just misses that for loss, and still gains nothing over a fixed beat of equal bytes.

With [the strong directions turned down](strong-directions.md), the same runs end at 1.5101, at 1.5174 with 23% fewer bits, and at 1.5199 for the fixed beat with 26% fewer.
The adaptive beat then costs 0.48%, and is slightly ahead of a fixed one.
