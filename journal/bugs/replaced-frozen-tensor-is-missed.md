# A frozen tensor that was replaced late in a job wasn't noticed

**Found by** an independent test of the clients.

**How it showed.** A loop loaded a frozen layer with `assign=True` at step 70 of 120. `leave` succeeded, and the export's loss was 0.2 where the site had 0.002.

**Cause.** Between audits, the site went on reading the old tensor. It followed replacements only of shared buffers.

**Fix.** It follows those of frozen tensors too. That costs a look at each module's entries in every step.

**Test.** `test_a_frozen_tensor_that_is_replaced_is_named_at_the_next_step`.
