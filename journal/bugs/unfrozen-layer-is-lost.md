# A frozen layer could change unnoticed if the run had it in another type

**Found by** an independent test of the clients.

**How it showed.** A run began from bf16 files, and its site had fp32. The site unfroze a layer, `leave` succeeded, and the export had the layer untrained. A site whose layer was 0.2% off was admitted.

**Cause.** Every check was against the run's fingerprint, with room for the coarser type's rounding: 0.78%.

**Fix.** An fp32 tensor is rounded to the run's type for the first check, which then needs no such room. Later checks compare the tensor with itself.

**What is left.** A 16-bit site in a run of another type is still admitted within rounding, since the run has no fingerprint of the rounded values. **Cost.** One more fingerprint, at the first step.

**Test.** `test_a_small_change_to_a_frozen_tensor_shows_whatever_type_the_run_has` and `test_fp32_values_must_round_to_those_that_the_run_has_in_bf16`.
