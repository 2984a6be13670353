# At 1.2 bits, the codec's noise stays in some exports (open)

**Found by** [the outside check of release 0.3.0](../outside-checks.md#the-check-of-release-030), at a084b7d. No work is lost: the noise is zero on average.

**How it shows.** Three regions ran NumPy sites through real hubs with the defaults, on links that gave 1.2 bits a value. Each figure is one run, on a busy machine.

| Job | Figure | 0.2.0 | Now |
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

**Cause.** The bowl's extra loss is the codec between hubs, since it is gone at 8 bits. The alarm for [ringing](../ringing.md) halves the feedback on that job, but that is a small part:
with the alarm ignored, the loss was 0.0036 for 0.0039.

The other causes are read from the code, and not measured. Decay gives an idle row a little work, so the row gets a dither. If the map of a frame has no room for each narrow row, the row
gets its busy neighbours' step. Masks and maps also take bits from a frame, and [below 1 bit](../dither.md#feedback) only a part of the noise is fed back, so the rest adds up.

**What helps.** More bits. There is no test.
