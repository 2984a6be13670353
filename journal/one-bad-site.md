# One bad site

**The problem.** Ten steps at 30 times the learning rate, at one of four sites, raised the export's loss from 1.85 to 2.17. The screen
refuses only updates that are 100 times the usual size, and a tighter refusal would reset honest sites.

So size is now a factor on the weight, in both tiers. The options were weighed on paper, and the constants are judgement.

| Compare with | Trouble |
|---|---|
| The member's past alone | Limits a warm restart that all make |
| Its peers alone | Of two sites, the one that is still training is limited when the other's rate reaches zero, or when the other starts its warm-up |
| **Both: over 5 times each** | A divergence that grows by under a quarter an update isn't limited until it is about 10 times its peers |

Limited work is cut to the usual size, not to the threshold. A burst also leaves the codec's error in the region's next deltas, at
about half its size each time, and the same rule catches those. A member's past rises slowly and never above twice its peers', so a site that stays wrong stays limited.

Steps that agree add up with their number, and steps of noise with its root. A size is allowed the larger of the two, so slow and fast sites compare without a false alarm.

**What we guessed wrong.** The threshold was 3 at first. Two sites that both unfroze a layer, a round apart, jumped 4.5 times, and the first was limited.
And a site's first update can be tiny if it has several optimizers, which made its only peer look 37 times too large. So a first piece is no longer anyone's only measure.

## Results

The example's GPT, default settings but a threshold of 3, one run each. The burst is followed by 700 and 300 more steps.

| | Limited by | To | Export's loss before | Its highest afterwards |
|---|---|---|---|---|
| Two regions of two sites | The region | 0.06 | 1.66 | 1.66 |
| Four regions of one site | The leader | 0.05 | 1.96 | 1.95 |

## What a change by all still costs

Sites are often a round apart, and the first to jump can't be told from a bad one until the others deliver. The loops of
[training-code-retried.md](training-code-retried.md) ran again on two sites, for 300 steps and about 150 updates each, against a build that never limits.
Losses are the export's, as the mean of 10 runs for the restarts (two in each run, to a cosine's peak) and of 6 for the unfreezing.

| Change | Regions | Runs with a limit | Factor | Loss | Without the limiter |
|---|---|---|---|---|---|
| Warm restarts | 1 | 9 of 10 | 0.04 to 0.10 | 0.0583 ± 0.0001 | 0.0575 ± 0.0001 |
| Warm restarts | 2 | 6 of 10 | 0.08 to 0.18 | 0.0657 ± 0.0004 | 0.0657 ± 0.0004 |
| Unfreezing | 1 | 0 of 6, and one earlier run | 0.19 | 0.073 | 0.075 |
| Unfreezing | 2 | 0 of 6 | | 0.080 | 0.080 |

The factors are from the sites' warnings, which leave out repeats. Receipts of 8 more runs of each layout show 0 to 5 limited updates in a run's 300,
with a mean of 1.6 in one region and 1.0 in two. So each change costs the members that are ahead their work until the others follow.
It is not the nothing that we aimed for. Each quick cure lets some of a bad site's burst in. These were weighed on paper:

| Option | Trouble |
|---|---|
| Pass one piece that is no larger than the run's largest usual size so far | Late in a run that is far above the usual size, and a burst may be a single piece. It does nothing for unfreezing |
| Cut a first piece to the threshold, not to the usual size | A burst gets in at five times the usual size, and a restart still loses half of the piece or more |
| Give later work the lost weight once the peers follow | It is other work, at more than its share |
| Hold a suspect piece for a round, and judge it again | The true cure. A region must keep a staged update across a fold, and the leader must leave a delta out of a cut |

## Holding a suspect

A region now keeps an update that would be limited, and doesn't call its site, until the peers have followed or 16 steps have passed.
Held updates take at most half of the credit. One round would be too short, as a round may be a single step.

Holding has a catch. The steps that pile up meanwhile are allowed a size that grows with their number, so the rest of a burst would
pass among them (calculated). After a limit, further steps are therefore allowed only their root, and that site isn't held again.

`bench/client/restarts.py`, with sites 4 steps apart (3 with four sites), on a machine at a load of 100 or more. Holding was for 8 rounds of 2 steps.

| Case | Runs | Limited updates a run, before | Now | Loss before | Now |
|---|---|---|---|---|---|
| Two restarts, 2 sites | 8 | 3 to 15 of 300 | 0 | 0.2437 ± 0.0005 | 0.2415 ± 0.0004 |
| The same, 4 sites | 4 | 2 to 6 of 580 | 0, and 4 in one run | 0.2208 ± 0.0010 | 0.2209 ± 0.0004 |
| The same, 2 regions of one site | 6 | | 0 to 5 | | 0.2554 ± 0.0004 |
| Ten steps at 30 times the rate, at 1 site of 2 | 5 | 4 to 6 | 2 to 3 | 0.2462 ± 0.0003 | 0.2472 ± 0.0002 |

The leader still limits at once. Leaving a delta out of a cut would make the others wait or the region late, and the limits between
regions cost no loss that we could measure (above).

## The end of the limit

[The recipe](recipe.md) replaced all of this in 0.5.0.
