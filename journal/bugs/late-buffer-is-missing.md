# A buffer that was filled late was missing from the export, with no word

**Found by** an independent test of the clients. A buffer was registered as `None`, and filled after step 64 of 100.

**Cause.** The run's tensors are fixed at `join`. The wrapper refuses a later one, but looked for it only at steps 1, 2, 4 and so on.

**Fix.** Each step looks at the saved buffers that are `None`, and counts the modules' entries.

**Test.** `test_a_saved_buffer_that_comes_late_is_named_at_once`.

**Cost.** Three calls of `len` a step for each module.
