# Under ZeRO, every step was also taken for a skip

**Found by** the stacks' tests, before any release, once [a skip did more](skipping-site-is-never-reset.md) than give batches back.

**Cause.** A skip is a scaled step that adds no turn, and a stack that names its last tensor counted none. By reading, a loop with `per_step` would have had its next batch given back, and then trained.

**Fix.** Those turns count. It costs nothing.

**Test.** `test_a_step_of_a_stack_that_names_its_last_tensor_is_no_skip`.
