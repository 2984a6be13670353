# A small, quiet tensor kept all of its compression noise

**Found by** an independent test of weighing. At 1.2 bits, a tensor of 48 values with a thousandth of its neighbours' steps was off by 0.56 of its move in the export.

**Cause.** A region stored its rest at 8 bits with one scale for each block, so the quiet values' rest was rounded to zero.

**Fix.** The rest is stored with the codec that levels quiet stretches, as the work beside it already was. The same job now leaves 0.03, and the neighbours 0.04.

**Test.** `test_a_quiet_tensor_keeps_about_as_little_noise_as_its_neighbours` had 0.74 before, and has 0.14.
