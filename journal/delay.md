# After whitening, delay is the limit

Under the old rule, faster links bought little. With [whitening](whitening.md) the run is close to the edge that the delayed
loop sets, and each step of delay between a region's work and the others' seeing it costs about 2.6% of the time to a loss.
Figures are steps to a loss in `headwater-study`, at 1M values, as in that entry.

## Where the delay is

In the main job, work waits 4 steps for the next seal on average, and 1 more because rounds aren't in phase with the beat.
The first slice comes 1.3 steps after the seal, and the average one 4 steps after that.

| Taken away, from a base of 292 | Steps |
|---|---|
| The seal's lag behind a round | 283 |
| The 1.3 steps to the first slice | 285 |
| The wait for earlier shards, by sealing each just before it is sent | 277 |
| The same, in two halves | 288 |
| Nothing, but the last layers are sent first | 308 |

| Inside a region, from a base of 332 | Steps |
|---|---|
| Models come back at once | 310 |
| Rounds of one step | 311 |

## The codec is a delay too

Lossless deltas at the same period were 7 to 8.5% faster. The first guess was the codec's noise, and a better quantizer or
predictive coding was the plan. A calculation showed that prediction gains nothing at 1.2 bits under error feedback. It also showed
the real cause: levels at the centroids shrink a frame by a fifth, and error feedback sends that fifth a period later. At two
stages that is 3.2 steps, and 3.2 times 2.6% is the whole gap.

| From a base of 289 | Steps |
|---|---|
| Pieces decoded 1.25 times as large; slices; both | 283; 279; 275 |
| The first level raised until the frame is unbiased | 275 |
| Raised 1.6 times as far | 282 |

Scaling all levels overshoots a large value in a noisy frame by several steps. Raising only the first level costs 5% of squared error at 2.5 bits.
Raising all by the same amount has neither fault, and was built. It was landed on the strength of the stand-in alone, which was a mistake: where
sites converge within a period, they undo the added noise, send that back, and it sustains itself. [Ringing](ringing.md) has the cure.

## Bits against period

| Bits, steps a version | Centroids, from 315 and 332 | Unbiased |
|---|---|---|
| 1.8, 12 | 341 (against 332) | |
| 1.2, 8 | 315 | 275 |
| 0.9, 6 | 318 | 269 |
| 0.6, 4 | | 268 |

The optimum is flat. These leave out that headers and control take a larger share of a shorter period, that S then covers less
time, and that regions must follow predictions more slowly at a shorter period.

## Rounds of one step, where there is time

| Rounds of two steps; of one | |
|---|---|
| The stand-in at 1M, in virtual time | 299; 280 steps |
| `halvard.toml`, whose sites and hubs share 32 cores | 116 s and busy 0.94; over 130 s and busy 0.86 |
| The rate that SGD with momentum bears inside a region, where one site bears 3.8 | 1.0; 1.9 |

So neither length is right everywhere, and the hub chooses, as it does for bits. It measures a round's turnaround, from an offer to the model, less the wait for other
sites. Rounds have one step once that is under an eighth of a step, and two again above a quarter. The main job stays at two, and the comparison takes one.
The two thresholds were not swept.

At first this took a slow site's say from 0.48 to 0.46, where 0.5 is right. On fast links versions followed the rounds, so work grew stale twice as fast. The leader now keeps
versions at least 1.5 steps apart, which gave 0.475. And a region keeps two steps while it has a site that rounds don't wait for, which gave back 0.48.

## Not built

- **Sealing each shard just before it is sent** is worth 5 to 6%, where it was a tie under the old rule. An update would then lie
  partly in one delta and partly in the next, so a receipt could no longer name one delta that carries it whole.
- **Publishing R plus half of the last step,** to make up for the reply's delay, gave 1 to 2.6%. Twice the last step lost 3%. It raises the gain
  where sites ring, for too little. With [the strong directions turned down](strong-directions.md) it gains nothing.
