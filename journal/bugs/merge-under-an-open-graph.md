# A wait merged between a forward and a backward pass

**Found by** an independent test of [the merge after a wait](wait-is-half-a-step.md), which had caused it. No release had it.

**How it showed.** A step began with a loss on the site's own data, and then waited for the run's batch. The weights changed under the open graph, and autograd raised nothing.

**Cause.** The site knew that a step had begun only by the run's batches.

**Fix.** No wait merges once the model has been called with gradients on.

**Test.** The case "in a pass" of `test_a_wait_ends_with_a_merge_unless_the_loop_is_using_the_weights`.
