# Two stages' copies of a tied embedding drifted apart

**Found by** a model acting as a user, with a pipeline that ties its embedding and its head as Megatron does.

**How it showed.** After 400 steps the copies were 0.4% of their way apart, and the export had two tensors.

**Cause.** Each copy had its own name, so they were coded and merged apart. The manual didn't say that a place declares a tie.

**Fix.** `join` refuses such copies until a place ties or parts them. [saved-names](../saved-names.md#tied-stages) has the options.

That missed copies in modules of one kind, which look like two stages with one seed. The site now watches such pairs, and raises if they stay equal while they move.
Mere movement doesn't do: weight decay keeps any two equal while they have no gradient. So some value must have grown. That costs a gather in each step while a pair is equal. A limit of 256 steps missed a pair that was unfrozen later, and is gone.
A tied pair that has no gradient until a merge's noise has parted it is still missed.

**Tests.** `test_ranges_of_padded_tied_and_fused_tensors_give_the_whole_model` and `undeclared.py`.
