# Tensors with small steps, and values that nobody moves

## The problem

Two faults of the lossy codecs showed with ordinary models.

- At 1.2 bits, a tensor whose rate was 1,000 times below its neighbours' kept 0.00 to 0.64 of its work. A frame of the
  entropy codec has one step size, and error feedback sends a value only once it has grown to about that size.
- At 4 bits, values with no gradient drifted, because the codec had no level for zero. That zeroed columns of a layer
  under PyTorch's `orthogonal`, which casts a diagonal of -1 to integers.

The second has a plain fix: hubs use the 4-bit form with a zero level, which sites already did. It has 15 levels for 16.

## Options for the first

| Option | Verdict |
|---|---|
| A scale for each block of 128 | Not built. Blocks straddle tensors, and a bias may lie wholly in shared blocks |
| Pad each tensor to whole blocks | Not built. It changes the layout of stored runs, and a site must know the layout before it says hello |
| Hold the loud values back every other round | Not built. It needs no format, but the loud part's last round can be lost at leaving |
| Multiply quiet tensors by a power of two, and list them before the tile | Chosen. It is exact, and a tile without such tensors costs one byte between regions |

The encoder needs only the places where tensors begin, and the decoder needs nothing.

A stretch is scaled by its largest value, not its root mean square. A tensor that moves in a straight line has equal
values. Scaled to the frame's root mean square, they would stay in the dead zone for ever at low widths, since each
round would scale the grown residual down to the same level (calculated, at 0.25 bits). Stretches less than about
six times quieter are left alone, so that ordinary models keep their allocation of bits. The effect on the main job's
loss wasn't measured by itself.

## A wrong guess

The first version covered only the entropy codec, on the reasoning that a block codec's lag is bounded. It is, but by
the neighbour's size. A test with 100 slow values between tensors of 1,000 found 171 of 615 steps in the export at
4 bits. Regions use 4 bits inside as well, where the lag would be about 300 steps (calculated). So any format can now
carry the list. Inside a region sizes are fixed, so it is padded: 61 bytes for a run of 16,384 values, 0.7% at 4 bits.
A run with a stretch misses the fold's fused decoder.

## Results

With 32 fast tensors of 4,032 values and 32 slow ones of 128, 300 steps in two regions at 1.2 bits, the export holds
1.01 and 1.00 of the slow work at ratios of 100 and 1,000. No idle value moves at 1.2, 4 or 8 bits.

## An error that never faded

The test of two regions still failed about once in 30 runs, with half of the last slow tensor near 0 or the whole at 1.3 times
its work. The first guess was that the last blocks of a frame always wait when equal values overrun its budget. That fault is
real, but 100,000 simulated runs of steady work at 1.2 bits never showed the failure. Printing each frame of the real run did:
nearly all work came in one delta, and its residual then swung between +0.87 and -0.91 of it for ever.

Error feedback relies on an error that is bounded by a fixed step. A stretch is scaled to the same size each time, so its error is
a multiple of its residual, and fades only if that multiple is under 1. Equal values sit just past the bin of zero, at 0.56
steps, and the raised levels decode them to as much as 1.4. The same scaling can also hold a stretch below the bin for ever.

| Change | Why |
|---|---|
| A frame with a stretch decodes to its centroids | The multiple is then at most 0.8 |
| A stretch is scaled to at least the frame's step | Its largest values always clear the bin of zero |
| When blocks must wait, a digest of the values picks which are served first | None waits for ever |

These are runs of 2,000 in which a slow tensor of 100 values ended over half its work away, after 12 versions over two hops:

| Bits, blocks in the frame, work | Before | The last two changes | All three |
|---|---|---|---|
| 1.2, 3, one burst of nearly equal values | 89 | 55 | 0 |
| 1.2, 3, one burst of unequal values | 192 | 192 | 0 |
| 0.5, 8, one burst of unequal values | 1,522 | 0 | 0 |
| 0.5, 3, steady and unequal | 1,922 | 5 | 57 |

A frame of 3 blocks at 0.5 bits has only 64 bits for its values. There the stretch now takes most of them, and its loud neighbours
wait longer: their error's energy after a burst is 0.84 of their work's, where it was 0.24. Frames of 64 blocks were right before, and are now.
