# At 1.2 bits, the codec's noise stays in some exports (partly open)

**Found by** [the outside check of release 0.3.0](../outside-checks.md#the-check-of-release-030), at a084b7d. No work is lost: the noise is zero on average.

**How it shows.** Three regions ran NumPy sites through real hubs with the defaults, on links that gave 1.2 bits a value. Each figure is one run, on a busy machine.

| Job | Figure | 0.2.0 | At a084b7d |
|---|---|---|---|
| A bowl of 393,216 values from a loss of 1, with a rate of 0.03 and gradient noise of 1, for 300 steps | The export's loss | 0.0022 | 0.0041 |
| The same for 600 steps | | 0.0013 | 0.0023 |
| The same for 300 steps, with half of the values pruned | | 0.0022 | 0.0040 |
| The same at 8 bits | | 0.0022 | 0.0023 |
| The same at 1.2 bits, but most rows are seldom trained | | 0.075 | 0.072 |
| 300 steps that move 30% of a matrix's rows, while the others only decay. Rows are 768 wide | An idle row's error over its size: median, worst | 0.003, 0.008 | 0.02, 0.07 |
| Rows are 50 wide | | 0.003, 0.012 | 0.03, 0.49 |
| Rows are 16 wide | | 0.003, 0.017 | 0.33, 2.5 |
| 100 equal steps of one vector | The export's noise over its move | 0.06 | 0.06 |
| The same, beside masked tensors and sparse rows | | 0.06 | 0.41 |

Without weight decay, idle rows and masked values are exact.

**The first cause is half feedback, and is mended for very short versions.** The bowl overshoots, which raises the alarm for [ringing](../ringing.md). That halved the feedback, and
the other half of the noise piled up. Versions of up to 6 steps now [ignore the alarm](../dither.md#feedback). One early trial without the alarm had gained little, 0.0036 for 0.0039, and runs do differ that much.

| Job, at about 5 steps a version | Before | After |
|---|---|---|
| The bowl, for 300 steps | 0.0042 to 0.0054, in three runs | 0.0023 to 0.0036, in seven |
| For 600 steps | 0.0023 | 0.0013, in two runs |
| The vector beside masked tensors | 0.41 | 0.14, in one run |
| Idle rows' median error, 768 and 16 wide | 0.012 and 0.28 | 0.012 and 0.22 |

**The second cause was each region's last noise, and is mended.** No later delta took it back. A region that is at rest codes its last delta at 4 bits. But a site's last step is often sealed
before the site says that it leaves, or before a drain.

The closing cut now lists each prompt region's rest, and the owners add their own. A rest travels as a delta's pieces do, at 4 bits, but has no header, no verdict and no place in the ledger.
So the leader waits for no seal, and a stop has no more versions than before. The closing step went from 8 bits to 5, so the closing takes 9 bits in place of 8. Thin and late hubs are left out.

- A rest counts at the least share of its region's last eight deltas, so the noise of limited or refused work gets no weight that the work didn't have.
- A short last delta, or one of zeros, may feed back only a part of the noise before it. The closing takes the other part too.
- We first gave the closing step 4 bits. On a model of 2,048 values, whose frames are mostly headers, that left an error of 0.18.

| Cure that wasn't built | Why |
|---|---|
| A delta with only the rest, once a region is at rest | That is the closing delta of 0.2.0, which made stops slow |
| The fine last delta takes back all of its rest, however little work it has | The bowl ended at 0.0039 for 0.0042, which is within chance. It also lets the noise of a limited delta in |
| A run's first delta is always fine | It mends only runs of one delta, and delays every start on thin links |

| At 1.2 bits, on a busy machine | 0.2.0 | Before | After |
|---|---|---|---|
| A run of one delta: its error over its length | Under 0.15 | 0.89 | Under 0.15 |
| The bowl, for 300 steps | 0.0022, 0.0029, 0.0022 | 0.0023 to 0.0036 | 0.0024 to 0.0034, in eight runs |
| Idle rows' median error, 768 and 16 wide | 0.003 and 0.003 | 0.012 and 0.22 | 0.004 and 0.13 |
| 100 equal steps of one vector | 0.03, 0.06 | 0.06 | 0.10, 0.13 |
| The same, beside masked tensors | 0.04, 0.06 | 0.14 | 0.28 |

**The third cause is noise that is dropped in the middle of a run, and is mended for uneven deltas.** The last two rows didn't gain, and were worse in these runs, which had a load of over 100 on 32 cores.
In one of them a delta of 41 steps was followed by one of 2 steps. A delta fed back at most twice its own squares, so nearly all of the long one's noise stayed. The first versions also halve their feedback.
Sites undo such noise wherever a gradient sees it: [dropping rests every 10 versions](../dither.md#losses-before-and-after) cost no job any loss. These two jobs have no gradient.

Noise is now [weighed like the work that it came from](../residuals.md#a-rest-waits-for-its-verdict). We had feared that sites undo the noise meanwhile, and then get it a second time.
But undoing is work, and the cap bound only where the later work was far smaller than the noise.

**The fourth cause was narrow rows that starved their frame, and is mended.** Our guess had been that rows of 16 values get their busy neighbours' step. They often do, but feedback takes all of that back.
The harm came where the map did cut them apart. Each then passed for "a few values by themselves", and got a step that is 8 times finer. That left the other values so few bits that their noise grew from run to run, until the cap dropped it.
With 80% busy rows in a frame of 1,024, 30 runs lost 7 times one run's size. Parts that are cut around a quiet stretch now get the usual step. The format is the same.

These are errors of an export over the whole move, through real hubs at 1.2 bits, with no gradient. The tests are in `test_taking_noise_back.py`.

| Job | Before | After |
|---|---|---|
| One delta is 30 times the others | 0.92 | Under 0.1 |
| Quiet rows of 16 values, over the busy rows' move | 0.63 | 0.012 |
| Five equal versions | 0.23 | 0.23 |
| Ten versions of 50 steps, in three runs | 0.40 to 0.43 | 0.38 to 0.47 |

`SharedVectorsTest.NoNoiseStays*` draws sizes and late verdicts at random, and `Feedback.LetsNoNoisePileUpInNarrowRows*` sweeps widths.

**What is open is half feedback:** in versions of over 32 steps, and under the alarm. Two cases look alike when a region seals. In a stiff bowl the sites are about to undo the noise,
and all feedback [ends at a loss of 3.4, not 0.06](../dither.md#feedback). In a value with no gradient nobody undoes it. The sites see the noise only after that seal, so nothing yet tells the two apart.
Taking the other half back at the closing would put noise into the stiff directions, where it costs loss, to take it out of flat ones, where it costs none. We didn't try that.

The second version now goes by the steps of the first cut's deltas. Five equal versions leave under 0.1. `transformer` ended at 1.811, the stand-in was level on three seeds, and one bowl of 100 steps lost a tenth.
At first `Pace.AFifthOfALinkKeepsItsWorkFresh` then had one delta of age 13, where its limit is 12. We never traced that. After later changes to the leader and the sketches, the test passes unchanged.

[Carrying the decay as a factor](../noise-that-grows.md#decay-as-a-factor-so-that-idle-rows-carry-no-noise) made wide idle rows exact in a trial. It isn't built.

`test_the_noise_of_the_first_version_is_taken_back` passes, and `Limits.KnownBugLongVersionsTakeTheirNoiseBack` is expected to fail.
