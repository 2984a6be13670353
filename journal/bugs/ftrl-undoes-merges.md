# FTRL undid every merge, and wasn't refused (partly open)

**Found by** an independent test of about 115 optimizers. With pytorch_optimizer's FTRL, a tenth of a change to the weights survived the next step.

**Cause.** It computes the weights from two sums. The wrapper looked only for state that is near the weights, and neither sum is.

**Fix.** After its first and second steps, before anything is sent, an optimizer that isn't torch's own is tried in miniature. Two objects of its class get a corner of one parameter, of its state, and the plain data of its attributes.
They make one step from weights far to either side. If most values arrive at the same place, it is refused. Of pytorch_optimizer's 113 optimizers, with and without decay, 166 of 226 could be tried. FTRL and DAdaptAdaGrad,
which goes back to its first weights, were refused, and no real state changed.

**What failed.** With a gradient of 0.001 the real FTRL passed: it heeds the weights as far as a gradient adds to the earlier ones. The gradient is now tiny.

**Considered.** Watching whether steps take merges back can't tell FTRL from an honest solver that converges in one step. Moving a real weight for one step would spoil Prodigy's estimate of the rate.

**Tests.** `test_such_an_optimizer_is_stopped_or_keeps_merges_under_any_name` and `test_an_optimizer_that_computes_the_weights_from_its_sums_is_stopped`. Against false alarms, `test_an_optimizer_may_project_the_weights_and_draw_random_numbers`.

**Cost.** Such a class's `step` runs four more times for each group, on tiny tensors.

**What is left** (no test). No miniature is made in a job of several processes, where its step could reach the other ranks, or of a class with a destructor. One that needs a closure or other objects fails to step.
There only a name that begins with FTRL gives it away.
