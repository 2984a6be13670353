# SAM's reload of BatchNorm's statistics was taken for a load of weights

**Found by** an independent test of the clients, which once saw 2 of 60 steps dropped. A developer then made it certain.

**How it showed.** The loop moved the weights away, made its second pass, put the statistics back with `load_state_dict`, and moved the weights back. A new run's first step raised that weights were loaded after joining.

**Cause.** A load counted if the weights differed both from those just before it, and from the last step's. The way back made the first difference, and its rounding made the second.

**Fix.** The second difference must be more than rounding, as for any other change. The rounding follows the larger of the weights and the way, since a new bias is smaller than SAM's step. It costs nothing.

**Test.** `test_buffers_may_be_loaded_while_sam_has_moved_the_weights_away`.
