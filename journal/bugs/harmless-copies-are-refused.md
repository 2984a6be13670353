# Open: an optimizer that only measures from its first weights is refused

**Found by** a trial of training code.

**How it shows.** A site with Prodigy raises at its second step, as if the optimizer kept master weights. Nothing wrong is sent.

**Cause.** The wrapper looks for any tensor of the optimizer's that is near the weights. It can't see whether the optimizer writes that back.

**What was considered.** Letting a copy pass that never changes would also pass an optimizer that pulls toward its first weights, and so undoes merges. [What is work](../what-is-work.md) has the other attempts.

**Test,** expected to fail: `test_an_optimizer_may_keep_its_first_weights_to_measure_from`.

Two complaints that came with this one are no bugs. A buffer that is resized after `join` raises, as the manual says. And the trial's script for a signal during `leave` now sends its
signal after `leave` has returned, while Python shuts down. `test_a_signals_handler_may_end_the_site_while_it_is_leaving` holds `leave` open, and again checks that the handler's call returns.
