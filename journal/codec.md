# The codec between regions

Deltas and steps have since moved to a [dithered codec](dither.md). This one remains for sketches.

**Problem.** A version takes as long as its bytes need on the WAN, so bits a value set the period.
The block codec stops at 2.125 bits, and is poor there: it has no zero level, and one large value
stretches its whole block. On Student's t(3) its error has 2.7 times the energy of its input.

**Choice.** A dead-zone quantizer with one step for a frame of up to 64K values, found by a search to
meet a target size, and rANS. One step spends the bits where the energy is, and small values wait in
the residual. Nothing is clipped, since clipping with error feedback hurt in the design study. Each
block picks one of 55 fixed models, so no table is sent or built for a shard.

## Error against bits

Each cell is the error's energy over the input's, then the same for the residual under error
feedback. The first three columns are from `bench-codec-error` (60 rounds of independent inputs).
The last is a sample of 1M values from six successive deltas of one region of 12 sites, with the 10M
stand-in at steps 120 to 220, dumped from `headwater-study`. Successive deltas correlated by 0.49,
so six rounds understate its residual at the lowest rates.

| Bits | Gaussian | Student's t(3) | Uneven rows | Real deltas |
|---|---|---|---|---|
| 0.1 | 0.93, 18 | 0.70, 17 | 0.47, 6.7 | |
| 0.25 | 0.81, 5.3 | 0.54, 4.4 | 0.29, 2.1 | 0.69, 5.6 |
| 0.5 | 0.63, 1.9 | 0.39, 1.5 | 0.16, 0.67 | 0.52, 2.7 |
| 1 | 0.36, 0.57 | 0.22, 0.42 | 0.068, 0.16 | 0.29, 0.73 |
| 1.5 | 0.19, 0.24 | 0.12, 0.17 | 0.032, 0.054 | 0.16, 0.25 |
| 1.9 | 0.11, 0.13 | 0.073, 0.088 | 0.018, 0.026 | 0.092, 0.12 |
| 2.5 | 0.050, 0.052 | 0.033, 0.035 | 0.0076, 0.0094 | 0.041, 0.046 |
| 3.5 | 0.012, 0.012 | 0.0083, 0.0084 | 0.0019, 0.0021 | 0.010, 0.011 |
| 2.125, block | 0.31, 0.41 | 2.7, 1.9 | 0.32, 0.43 | 0.54, 0.52 |
| 3.125, block | 0.056, 0.059 | 0.37, 0.31 | 0.057, 0.061 | 0.089, 0.078 |
| 4.125, block | 0.012, 0.012 | 0.063, 0.060 | 0.013, 0.013 | 0.018, 0.016 |
| 8.125, block | 4.3e-5, 4.3e-5 | 1.9e-4, 1.9e-4 | 4.4e-5, 4.4e-5 | 5.5e-5, 5.4e-5 |

On real deltas the entropy codec has the residual of the 2-bit block codec at about 1.2 bits
(interpolated). Below 1 bit the residual holds more than a whole delta, which acts as added delay.
Sizes came within 1% of the target on the synthetic data, and up to 5% under it on real deltas, where
they were within 4% of each frame's order-0 entropy.

## Options tried

| Option | Result | Kept |
|---|---|---|
| Rounding of 0.30, 0.38, 0.45 | Gaussian error at 1.9 bits: 0.118, 0.114, 0.111. A wide dead zone gains nothing once levels are centroids. | 0.44 |
| Prefetching the sum in `AddDecoded` | 38 ms to 20 ms at 1 bit. The first try changed nothing, as GCC had deleted the call. | yes |
| A context of row and column activity in each 32 x 32 tile | An optimistic entropy estimate, which sees later values too: 0.69 bits for 0.95. | no |
| A low-rank part for each tile, then this codec on the rest | In NumPy at step 220, with the factors' bits counted, rank 4 took the error from 0.48 to 0.32 at 0.5 bits, and from 0.27 to 0.18 at 1 bit. | no |

The last two are the best leads for fewer bytes. Both need each tensor's shape in the codec and cost
CPU, and their effect on loss was not measured. The low-rank gain shrinks as training goes on: rank 1
held 77% of a tile's energy at step 60, and 35% at step 220.

## Misses

The aim was 60 ms to encode and 25 ms to decode 10M values at 1 bit. Encoding took 48 ms on a partly
loaded machine and 66 to 74 ms on a saturated one. A receiver decodes twice, in `Inspect` and in
`AddDecoded`, each within the aim. The entropy codec is far from the block codecs' speed, which is
that of `memcpy`.
