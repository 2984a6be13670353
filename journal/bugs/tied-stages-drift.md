# Two stages' copies of a tied embedding drifted apart

**Found by** a model acting as a user, with a pipeline that ties its embedding and its head as Megatron does.

**How it showed.** After 400 steps the copies were 0.4% of their way apart, and the export had two tensors.

**Cause.** Each copy had its own name, so they were coded and merged apart. The manual didn't say that a place declares a tie.

**Fix.** `join` refuses such copies until a place ties or parts them. [saved-names](../saved-names.md#tied-stages) has the options.

That missed copies in modules of one kind, which look like two stages with one seed. The site now watches such pairs, and raises if they stay equal while they move.
Mere movement doesn't do: weight decay keeps any two equal while they have no gradient. So some value must have grown. That costs a gather in each step while a pair is equal. A limit of 256 steps missed a pair that was unfrozen later, and is gone.

**A merge parted the pair.** The test of a pair that is unfrozen late failed on a crowded machine, with lossless codecs. Two ranks may merge different rounds, so the copies differed by up to one step's decay, in 5 of 8 runs.
The site now watches a pair for as long as its decay explains its distance, and raises once both have moved alike to within 1%. A wider margin could stop two stages with one seed, whose first gradients may be much the same.

**Sound stages were stopped.** An independent test built two stages from one seed, with blocks that begin as the identity. Such blocks get all but the same gradients, so the site raised in step 2.
Asking for exact equality again freed blocks with a zero layer, but not those with a LayerScale of 1e-5. One seed makes many pairs, and a tie mostly one. So the site now raises only if one pair alone moves alike, and otherwise warns.

**What is left.** Two ties at once get only that warning. So did one tie beside ordinary blocks of one seed, in an independent test. Raising for a pair that is exactly equal would stop the blocks with a LayerScale again. And a stage with one such block of a single matrix is still stopped. A pair that noise has parted by over 1% of its first steps is still missed: `test_an_undeclared_tie_is_noticed_though_much_noise_has_parted_it` is expected to fail.
Equal gradients would show the tie, but a stack may keep none that we could read between steps.

**Tests.** `test_ranges_of_padded_tied_and_fused_tensors_give_the_whole_model` and `undeclared.py`.

**Ended in 0.5.0** by [a statement](../statements.md): any equal matrices of two stages need a place. `test_an_undeclared_split_or_tie_is_refused`.
