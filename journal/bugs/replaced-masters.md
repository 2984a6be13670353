# A site whose optimizer had replaced its masters sent only zeros

**Found by** an independent test of the clients, before the feature was released.

**How it showed.** A site joined with `masters=`, and then loaded its optimizer, which put new tensors in their place. It trained well, all its updates were `applied`, and the export didn't move.

**Cause.** The library read the tensors that it had been given. The search for an optimizer's own copies looks only at tensors that move.

**Fix.** A step that moves the model's parameters away from their masters, and moves no master, raises. Looking for the tensors in the optimizer's state would miss those that it keeps elsewhere.

**Test.** `test_an_optimizer_that_has_replaced_its_masters_is_stopped`.

**Cost.** Four small samples a step, for sites with masters. Steps pass as zeros until they have moved a parameter by more than its rounding.
