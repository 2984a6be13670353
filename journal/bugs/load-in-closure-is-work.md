# A load inside an optimizer's closure went out as work

**Found by** an independent test of the clients. Lightning runs the whole `training_step` as a closure. A rollback there took 48 confirmed samples out of the model, with no warning.

**Cause.** The site looked at the weights before the closure, and took all that came later for the step.

**Fix.** If a hook has seen a load, the site looks again when the closure returns, and drops the step as for any load. Other writes in a closure are still work, since SAM and `max_norm` make them.
So is a load after the closure's first call, since a line search may use one to go back.

**Test.** `test_drawn_loops.py`. It costs nothing without a load.
