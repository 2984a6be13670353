# After one NaN, a ZeRO site never contributed again

**Found by** an independent test of the PyTorch wrapper.

**How it showed.** With `ZeroRedundancyOptimizer`, one bad batch was followed by 125 refusals in a row. An inner optimizer with master weights wasn't refused either.

**Cause.** ZeRO keeps its state in an inner optimizer. The wrapper rightly took that one's step for a part of the outer step, and then forgot it.

**Fix.** An optimizer that steps inside another is remembered. Its state is mended after a refusal, and searched for copies of the weights.

**Tests.** `test_zeros_inner_optimizer_is_mended_after_a_refusal` and `test_master_weights_inside_zero_are_named`.

**Cost.** None.
