# A NaN in a local parameter outlasted the reset

**Found by** an independent test of the clients. After one NaN batch, a site with `local=["bias"]` had every update refused, and the refusals named another tensor.

**Cause.** A reset takes the region's values, and the run has none for a local tensor.

**Fix.** The site copies its trained local parameters and its local buffers to the host at each audit, which is every 256 steps in a long run. A reset gives each value that isn't finite its copy's, and warns.
A copy from the join alone would have thrown away all local training. An error would have stopped a job that can go on.

An independent test of the fix showed that its first form missed buffers, and parameters that were unfrozen later.

**Test.** `test_a_reset_leaves_no_nan_in_a_local_parameter`.

**Cost.** Host memory for one copy of those tensors.
