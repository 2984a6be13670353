# A site with another RoPE base joined with only a warning

**Found by** a review of the checks that 0.3.0 had dropped.

**How it showed.** Sites with the bases 500,000 and 10,000 trained one set of weights.

**Cause.** 0.3.0 dropped the check of unsaved buffers, since a longer context changes a table's length, and machines differ in its last bits.

**Fix.** A table's fingerprint is followed by one of its first two rows, which neither changes. If the widths are equal, those must agree within bf16's rounding.
The scale is logarithmic, because Llama 3's scaling changes only frequencies under 0.003, which a plain norm wouldn't show.

**Cost.** A buffer that is meant to differ, such as a filled cache or a new phase's RoPE, needs `local=`. Its values look just like a missed setting.

**Tables that are no buffers.** Megatron-Core keeps its frequencies in a plain attribute, which wasn't compared. One named `inv_freq` now is, and Megatron-Core's takes the name that transformers gives it. Comparing every plain tensor would refuse models that cache their last attention maps.

**Runs of 0.3.0** have no such fingerprints, and at first only warned. They now refuse a table that differs as a whole, so another context length may need `local=` there: `test_another_rope_is_refused_by_a_run_of_release_0_3`.

**Tests.** `test_another_rope_is_refused_but_not_another_context_or_type` and `test_a_table_that_is_no_buffer_is_compared_too`.
