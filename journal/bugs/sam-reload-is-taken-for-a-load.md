# SAM's reload of BatchNorm's statistics was taken for a load of weights

**Found by** an independent test of the clients, which once saw 2 of 60 steps dropped. A developer then made it certain.

**How it showed.** The loop moved the weights away, made its second pass, put the statistics back with `load_state_dict`, and moved the weights back. A new run's first step raised that weights were loaded after joining.

**Cause.** A load counted if the weights differed both from those just before it, and from the last step's. The way back made the first difference, and its rounding made the second.

**Fix.** A load whose keys are all buffers is no load of weights. It costs nothing.
The first fix allowed for fp32's rounding instead, and an independent test of it failed with bf16.

**What is left.** In bf16, the rounding of SAM's way back can itself pass for a load before a new run's first step, with no reload at all. That case of the test is expected to fail.

**Test.** `test_buffers_may_be_loaded_while_sam_has_moved_the_weights_away`.

**Fixed.** [The comparison](../exact-edits.md#rounding) knows each type's rounding, and undoes it. All cases of the test pass.
