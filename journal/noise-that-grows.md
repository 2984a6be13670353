# The codec's noise under a user's rule, and the two errors that stay

At 1.2 bits, the [dither](dither.md) adds noise with 0.41 of a run's squares, once to each delta and once more to the step. This entry follows that noise through three kinds of job.
It mends the first. For the other two it records designs that were tried in virtual time, and not built.

## Under a user's own rule, the noise grew without bound

An earlier trial saw plain averaging end further from a bowl's bottom than it began. Real hubs of 0.4.0 do the same.
NumPy sites took 5% of their way to the bottom in each step, for 30 versions. A cell is the export's error over the first error, from one run.

| Regions | Steps a version | Bits | Error |
|---|---|---|---|
| 2 | 8, 24, 48 and 100 | 1.2 | 0.002, 0.015, 0.06 and **13** |
| 1 and 4 | 48 | 1.2 | **15** and 0.07 |
| 2 | 48 | 8 | 0.0000007 |
| 2 | About 48 or more | The default, on links of 0.2 and 0.1 Mbit/s | 0.26 and **0.89** |

**The cause.** A user's rule had a pull of 1, so sites saw all of a step's noise at once. They undo it within a version, and feedback takes it back as well. Both corrections are coded, with new noise.
The default rule escapes through its pull of at most 0.5, which was chosen against [ringing](ringing.md). The alarm that halves feedback can't help plain averaging: it watches M, which is zero there.

So it begins well before 48 steps, and an outer momentum makes it far worse. These are the same errors in virtual time, after 40 versions or 960 steps, with one region.
More bits also get a longer period, as on the same link.

| Plain averaging | 8 steps | 16 | 24 | 48 | 100 |
|---|---|---|---|---|---|
| 0.4.0 | 0 | 0.12 | **110** | **140** | **4,100** |
| No feedback in place of half | 0 | 0.12 | **110** | 0.014 | 0.44 |
| 1.75 bits | 0 | 0.0001 | 0.00001 | 0.001 | 0.003 |
| A pull of 0.5 | 0 | 0.00001 | 0.004 | 0 | 0 |

| DiLoCo's constants, 0.7 and 0.9 | 8 steps | 16 | 24 | 48 | 100 |
|---|---|---|---|---|---|
| 0.4.0 | 0 | **3,900** | **Millions** | **Over a billion** | **Over a billion** |
| 2.5 bits | 0 | 0.0003 | 0.14 | 0.9 | **2** |
| A pull of 0.5 | 0.0001 | 0.006 | 0.27 | **42** | **830** |
| A pull of 0.25 | 0.003 | 0.003 | 0.008 | 0.002 | 0.002 |
| A pull of 0.1 | 0.011 | 0.017 | 0.047 | 0.028 | 0.024 |

### Plain averaging gets a pull

Our first choice was a pull of 0.5. A new test on a real hub showed that to be barely enough: its site jumps to the bottom in every step, and 30 versions left an error of 0.09, against 128 in 0.4.0.
These are that job's errors in virtual time, after 100 versions of 8 steps in one region.

| Pull | 0.5 | 0.4 | 0.33 | 0.25 |
|---|---|---|---|---|
| 1.2 bits | 0.8 | 0.00004 | 0 | 0 |
| 0.9 bits | **Over a billion** | **95,000** | **12** | 0.0001 |

Each bit quarters the noise's squares. So while a step or the region's own delta has under 4 bits, the pull is `4^bits / 16`, up to 0.5. That is 0.33 at 1.2 bits, and 0.22 at 0.9. A higher `outer_rate` divides it.
It doesn't wait for long versions, since a stiffer job undoes the noise in fewer steps. Only R changes. No version and no stored field does, so old versions replay as before.

### A user's momentum gets 4 bits

We first gave such rules a pull too, divided by the 1.9 times that DiLoCo's prediction holds a step. That mended the bowl, and harmed a real job, likely because sites see the momentum's overshoot later.
So the leader now gives them at least 4 bits, also on thin links. Their versions then take 3.3 times as long on a full link, which mostly suits them.

A user who fixes `wan_bits` under 4 beside a momentum still has the bug, and the README lists it.

### What that costs

These are final losses on one seed, with 4 regions of 2 sites and a rate that falls to zero. The link carries 1.2 bits a value in the given period. Bold columns are as built.

| Job | Steps | Period | Plain, before | A pull of 0.5 | **Of 0.33** | DiLoCo, before | A pull of 0.26 | Of 0.17 | **4 bits** |
|---|---|---|---|---|---|---|---|---|---|
| `transformer` | 400 | 8 | 2.173 | 2.150 | 2.150 | 2.751 | 2.451 | 2.463 | 2.263 |
| | 400 | 48 | 2.177 | 2.175 | 2.185 | 2.392 | 2.688 | 3.247 | 2.715 |
| | 1,600 | 8 | 1.877 | 1.870 | 1.869 | 2.288 | 2.060 | 2.051 | 1.903 |
| | 1,600 | 48 | 1.910 | 1.894 | 1.891 | 1.958 | 1.971 | 2.061 | 1.985 |
| The stand-in of 300K values | 600 | 8 | 2.362 | 2.371 | 2.380 | 3.939 | 3.096 | 3.023 | 2.697 |
| | 600 | 48 | 2.421 | 2.423 | 2.432 | 2.568 | 2.554 | 2.678 | 2.608 |
| | 2,400 | 8 | 1.977 | 1.988 | 2.000 | 2.665 | 2.755 | 2.644 | 2.117 |
| | 2,400 | 48 | 2.058 | 2.062 | 2.070 | 2.090 | 2.153 | 2.189 | 2.172 |

Plain averaging changes by 1.2% or less: mostly down for the transformer, and up for the stand-in. DiLoCo's constants gain 17% to 32% on the main job's links.
On links that are six times thinner they lose 1% to 4%, and 13% in a run that then has only three versions.

The tests are `Limits.*TheCodecsNoiseFades*`, and `test_noise_does_not_grow_where_a_site_undoes_all_that_it_sees` on a real hub. The default rule is unchanged.

## Decay as a factor, so that idle rows carry no noise

Weight decay travels inside the delta. So a row that only decays is no run of zeros, and [keeps some noise](bugs/dither-noise-stays.md).
In the trial, a delta held the reported decay as one number beside its values. The leader mixed those by the shares, and each hub took that share of G off the decoded step.

Three regions moved 30% of a matrix's rows at random for 300 steps. A cell is an idle row's error over its size: the median, and the worst.

| Steps a version | Width | Today | With a factor | And with the sites' rounding |
|---|---|---|---|---|
| 8 | 768 | 0.0003, 0.0003 | Under 0.000001 | Under 0.000001 |
| 8 | 50 | 0.0005, 0.03 | Under 0.000001 | 0.000001, **0.33** |
| 8 | 16 | 0.02, 0.07 | Under 0.000001 | Under 0.000001, **0.64** |
| 48 | 768 | 0.020, 0.022 | Under 0.000001 | 0.000001, 0.000001 |
| 48 | 50 | 0.03, 0.63 | Under 0.000001 | 0.000001, 0.003 |
| 48 | 16 | 0.56, 1 | Under 0.000001 | **0.52, 1** |

**It works for wide rows, and for narrow ones only if their work is exactly zero.** A site multiplies its decay back in fp32, which leaves the last bit of a weight as work.
The dither gives such a value the noise of its busy neighbours, and the worst rows then end worse than today. The trial had no codec between sites and hubs, which may round some of those bits away.

**It isn't built.** It needs a factor for each tensor in every delta and in the ledger, so a new stored field, and sites that send exact zeros for a value that only decayed.
The factor alone would make narrow rows worse. With both parts it should work, so this is no true limit.

It would also mend only rows with no work. A value that moves, but that no gradient corrects, keeps the half of the noise that isn't fed back. In a random walk with versions of 24 to 200 steps, that was 0.44 to 0.59 of the move.

## A job with no noise exports a worse model than its sites have

[Earlier designs](bugs/long-versions-end-worse.md) changed the gain or the bits. This time the closing carried each region's gap between R and the version, at 4 bits in place of its rest, and ended on their mean.
A cell is the error after 1,500 steps in the bowl above, under the default rule with 4 regions.

| Steps a version | A site | The export today | With no feedback | With no codec | Closed on the regions' models |
|---|---|---|---|---|---|
| 24 | 0.0000001 | 0.0000001 | 0.0000002 | 0.0000001 | 0.0000001 |
| 60 | 0.0000009 | 0.000007 | 0.00001 | 0.0000002 | 0.0000009 |
| 200 | 0.0003 | 0.015 | 0.03 | 0.0012 | 0.0009 |

That is 16 times closer, and level with the sites at 60 steps. But such an export holds some confirmed steps only 0.81 to 0.87 times, since the pull has taken a part of them out of R. So it isn't built.

The two wishes conflict. Here sites repeat what the pull takes from them, and undo what the gain adds, so the sum of their steps is not the way to the bottom. In a job with noise, the same steps are all new work.
A hub sees the same deltas in both. Even with no codec, an export that holds every step is further off than the sites in the last row.
The codec adds the rest: eight versions of 1.2 bits can't describe a model as exactly as the sites know it. The manual states the cost.
