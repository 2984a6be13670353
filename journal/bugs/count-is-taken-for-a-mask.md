# A float count that began at zero was refused as a mask

**Found by** an independent test of the clients. `counts[labels] += 1` raised in the first step.

**Cause.** Any change to a float buffer of zeros and ones was refused if it left only zeros and ones.

**Fix.** Only a one that becomes a zero is refused. A value is averaged over the sites that changed it, so if they all write ones it stays a mask.

**Tests.** `test_a_float_count_may_begin_with_zeros_and_ones` and `test_a_mask_that_began_as_zeros_is_not_averaged_either`.

**Cost.** One more pass over such buffers at each merge. A mask that begins as zeros, and that each site sets once to a pattern of its own, now becomes their union, as flags do. It belongs in `local`.
