# Following steps boldly while work is noise

## The problem

The main job takes about 268 steps, and would take 178 with no delay. Two things stood in the way of a rule that makes up for delay.
Every late correction can make [SGD with momentum ring](ringing.md), so all jobs had the small pull that SGD needs. And that pull shrinks with the period, so faster links gained nothing.

## Method

All runs are in virtual time, on a throwaway copy of `headwater-study` with more settings. A cell is the steps until an acknowledged version reaches a loss, on seed 1 unless it has several figures.
S is the stand-in at 300K values, to 1.92, and M at 1M, to 1.868. W is [the wide transformer](muon.md) with AdamW and its own head. Differences under 2% on S and M, or 3% on W, mean little.

## What was built

**The echo.** A site's momentum lasts about ten steps, so a period's work largely repeats the last one's. A region can therefore predict the others' unsent work from the newest outer step `u`.
It can't from M, which is five times as old.

**A bolder pull,** of twice the rule's, up to 0.7.

**A gate for both.** For each tile, a region measures how many times `u` holds its own work. Noise gives about its share. Regions that swing together give 1, and regions that swing against each other give 0.
Those are the two modes that ring, so a swing that grows shuts off its own cause. The codec's noise is independent of the work, and doesn't bias the figure. The gate needs no message and no stored constant.

| Gate | Cases of the linear model that diverge, of 60 |
|---|---|
| None, with an echo of 0.7 | 30 |
| The alignment with M alone | 9 |
| The agreement's upper limit alone | 0 |
| Both, and a region also takes its own last delta back faster | 13 |
| The same with the lower limit; or a pull of 0.7 with it | 0 |

Those are 2 and 8 regions, six periods and five delays. Two equal regions always have an agreement of a half or more, so they are never bold.

**Slower feedback.** Noise that is fed back gets coded again, and makes new noise of D times its squares. D is 0.41 at 1.2 bits. With full feedback, D / (1 - D) stays, and the owner's coding multiplies the regions'.
A run that takes back only 1 / (1 + D), and keeps the remainder for later, leaves D (1 + D). Over both codings that is 1.6 times a step's squares in place of 2.4 (calculated).
It is stable at any width, so the rule that dropped a part of the noise below 1 bit is gone.

| | S, seeds 1 to 3 | M | W |
|---|---|---|---|
| Before | 276, 273, 276 | 274 | 213 |
| Slower feedback alone | 274 | | 211 |
| An echo of 0.5 alone, with no gate | 262 | | 213 with 1 |
| A pull of 0.8 alone, with no gate | 266 | | |
| Echo and pull, with the gate | 257, 256, 261 | | |
| **All three** | 256, 251, 261 | 254 | 206 |

| Steps a version, at 1.2 bits, on S | 4 | 6 | 7 | 8 |
|---|---|---|---|---|
| Before | 279 | | 276 | 276 |
| Echo and slower feedback | 273 | 273 | | 258 |
| **With the doubled pull** | 251 | 255 | 250 | 256 |
| With a pull of 0.7 at any period | 240 | | 250 | 254 |

The last row was rejected. `curves` has little gradient noise, and under Adam each region swings by itself, which the gate takes for noise. At 2 steps a version it ended 1.5 to 2 times higher.

## Results

| | Before | After |
|---|---|---|
| The main job on an idle machine, seeds 62 and 63 | 115.6, 112.3 s | 101.3, 100.7 s |
| Seed 61, on a starved host | Cut off by the timing's limit | 108.5 s |
| W, seeds 2 to 4 | 218, 226, 222 | 215, 227, 215 |
| With a tied head | 266, 270, 267 | 260, 263, 257 |
| W run on to a loss of 3.45, seed 2 | 527 | 521 |
| S after 1,600 decaying steps | 1.558 | 1.553 |
| The small transformer after 3,000 | 1.650 | 1.644 |

The goal of 92 s is missed. In virtual time the full-size job now takes 233 steps, or 93 s. W has 4 regions of 2 sites, and gains far less than the stand-in.

We ran `bench/run rule jobs` at the usual rate and at three times it, on one seed. Most losses moved by under 1%. **These got worse:**

| Job | Before | After |
|---|---|---|
| `convnet`, under SGD at three times its rate, seeds 1 to 3 | 0.352, 0.362, 0.353 | 0.367, 0.372, 0.359 |
| `curves`; but at three times its rate | 1.8e-5; 1.7e-5 | 2.2e-5; 1.4e-5 |
| `bowl` | 0.00171 | 0.00176 |
| `rare-words`; but at three times its rate | 0.300; 0.184 | 0.304; 0.179 |
| `own-words` at three times its rate | 3.9e-4 | 4.0e-4 |

We didn't find which change costs the convnet. It is unchanged at its usual rate. `window-sgd` still bears 30 times its rate, which was tried with the rejected, larger pull.

## What failed

Unless a row gives its own base, it was added to an echo of 0.7 with slower feedback, at 252 to 256 on S.

| Idea | Result |
|---|---|
| Half or twice the step for one kind of tensor, from 276 | 268 to 292. The weights grow with their steps, so each tensor finds its own rate |
| More gain for one kind of tensor, from 276 | 273 to 295 |
| Larger steps, or more gain, in the first 25 steps, from 276 | 275 to 301 |
| Less gain early; a gain of 0.75 or 1.4 times; a memory of 30 or 70 steps | All worse, by 1 to over 15% |
| The head's shards first | 271 from 276, and nothing beside the echo |
| 4 bits for the embedding and the head, for free; for the input; for all down projections | 254; 250; 251 |
| Regions coast along M between versions, from 276 | 284 |
| A region keeps 0.7 or 1.3 of its own round, from 276 | 307; 270, and nothing beside the echo. On W, 1.4 lost 4% |
| A version holds more of `u` and less of M; less of M; less of `u` | 251; 253; 257 |
| Equal columns before whitening; after it | 264; 257 |
| 0.9 bits at 6 steps; 1 bit at 6.7; 1.5 bits at 10 | 255; 259; 258 |
| Whitening twice the mean less the last, with the sizes and the plain part taken from that too | Over 308. An earlier study took those from the mean, and gained 2% |

## Not built

| Idea | Gain | Why not |
|---|---|---|
| A delta also holds twice its last round, and the next delta takes that back | 255 from 276, but 217 from 213 on W, and a loss beside the echo | A crash would leave that round in three times, against P2 |
| A region also takes its own last delta back faster | 1 to 3% | The bolder pull gains as much |
| Sites' models hold 0.5 to 1 of the round's plain mean for one round | 1.5% on S, 2% on W | One seed, near the noise. It adds gain to the loop inside a region, so it needs a gate of its own |

## What is left

Each row makes one thing free, from 254 on S.

| Free | Steps |
|---|---|
| The codec | 242 |
| The wait for earlier shards | 244 |
| The hub's reply | 246 |
| Regions' drift, by averaging their steps in each round | 248 |
| Rounds of one step, from 256 | 249 |
| The seal's lag, from 256 | 254 |

So no single delay is large any more. Drift had cost 9% before the echo, and now costs 2%. The codec had cost 2%, and now costs 5%, since the echo amplifies its noise.
A quantizer nearer the bound is therefore the next thing to try: an unbiased one could have a D of 0.23 at 1.2 bits (calculated).
