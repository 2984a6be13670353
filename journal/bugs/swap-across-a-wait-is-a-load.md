# Weights that were swapped in across `remain` counted as a load

**Found by** an independent test of [the merge after a wait](wait-is-half-a-step.md), which had caused it. No release had it.

**How it showed.** A loop evaluated an average of its weights after each set. Each time a step was dropped, and the third time the job was stopped for its loads.

**Cause.** The merge first judged the weights, to keep a clamp. It so judged the average, and that verdict outlasted the swap.

**Fix.** A wait merges only if the weights equal the site's copy, and judges nothing.

**Test.** The case "edited" of `test_a_wait_ends_with_a_merge_unless_the_loop_is_using_the_weights`.
