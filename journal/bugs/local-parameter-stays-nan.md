# A NaN in a local parameter outlasts the reset (open)

**Found by** an independent test of the clients. After one NaN batch, a site with `local=["bias"]` had every update refused, and the refusals named another tensor.

**Cause.** A reset takes the region's values, and the run has none for a local tensor.

**Left to try.** Keep a copy of each trained local tensor from its last finite step, or raise an error that names it. We tried neither.

**Test.** `test_a_reset_leaves_no_nan_in_a_local_parameter` is expected to fail.
