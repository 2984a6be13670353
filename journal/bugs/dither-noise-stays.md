# At 1.2 bits, the codec's noise stays in some exports (open)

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

**The second cause is each region's last noise, and is open.** No later delta takes it back. A region that is at rest codes its last delta at 4 bits. But a site's last step is often sealed
before the site says that it leaves, or before a drain. In four runs of the bowl, that happened to at least two of the twelve regions.

- A run of one delta at 1.2 bits is off by 0.89 of its length. One of 13 deltas is off by 0.15 to 0.17.
- Idle rows have about the same error after 75 steps as after 300, so their noise doesn't add up. At 4 bits the medians are 0.001 and 0.004. That job ends at a rate of zero, and a tile with no work drops its rest.
- Rows of 16 values probably get their busy neighbours' step, since a frame's map has no room for each of them. That is read from the code.

| Cure | Why it wasn't built |
|---|---|
| A delta with only the rest, once a region is at rest | It alone works whatever the timing. But it needs the last delta's share, in a version with no tokens. That is the closing delta of 0.2.0, which made stops slow |
| The fine last delta takes back all of its rest, however little work it has | The bowl ended at 0.0039 for 0.0042, which is within chance. It also lets the noise of a limited delta in |
| A run's first delta is always fine | It mends only runs of one delta, and delays every start on thin links. By default that delta already gets 4 or 8 bits if the links have room |

**What helps.** More bits. `test_the_export_of_a_short_run_holds_all_of_its_work` expects to miss its bound of 0.15 at 1.2 bits. The idle rows have no test.
