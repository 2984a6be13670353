# A hub that warned as it started could crash

**Found by** the developers, when a test of exports timed out twice on a busy machine.

**How it showed.** A hub with an unused `first-weights.safetensors` died of SIGSEGV with an empty log, in 14 of 2,785 starts.

**Cause.** `serve` sets the log's pattern after it has read its options. That freed the formatter while the log's thread was writing the warning, and the sink had no lock.

**Fix.** The sink has a lock. Only the log's thread and that one call take it.

**Test.** `test_a_hub_that_warns_of_unused_first_weights_does_not_crash`.

**Cost.** A hub that warns so early waits for that line to be written.
