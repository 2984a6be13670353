# An optimizer that only measures from its first weights was refused

**Found by** a trial of training code.

**How it showed.** A site with Prodigy raised at its second step, as if the optimizer kept master weights. Nothing wrong was sent.

**Cause.** The wrapper looked for any tensor of the optimizer's that is near the weights, and couldn't see whether the optimizer writes that back.

**Fix.** It now tries. Two deep copies of the optimizer make 128 steps with a gradient of zero, one of them from other weights. If nine tenths of that difference survive, so will a merge, and the copy
may stay for as long as it doesn't change. An optimizer that can't be tried is refused as before.

**Tests.** `test_an_optimizer_may_keep_its_first_weights_to_measure_from`, `test_an_optimizer_with_attributes_may_keep_its_first_weights_to_measure_from` and `test_an_optimizer_that_goes_back_to_its_copy_is_stopped`. They use optimizers of their own.

**What failed.** Letting every copy pass that never changes would pass MADGRAD, which computes the weights from its first ones.

**Cost.** A second copy of the optimizer and its weights, once. A probe of 16 steps had let Lookahead with a period of 20 send 30 steps. One with attributes of its own, like pytorch_optimizer's Prodigy,
lost them in the copy and was still refused, so the twins now get those that are plain data. prodigyopt's passed an independent test.

Two complaints that came with this one are no bugs. A buffer that is resized after `join` raises, as the manual says. And the trial's script for a signal during `leave` now sends its
signal after `leave` has returned, while Python shuts down. `test_a_signals_handler_may_end_the_site_while_it_is_leaving` holds `leave` open, and again checks that the handler's call returns.
