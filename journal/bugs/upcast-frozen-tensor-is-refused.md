# A frozen tensor that was cast up from fp16 was refused in a bf16 run

**Found by** an independent test of the stricter comparison of frozen tensors, which caused it.

**Cause.** Any fp32 tensor was taken for the unrounded original, which rounds to exactly the run's values. Values that have been through fp16 round otherwise.

**Fix.** An fp32 tensor that a type of 16 bits holds exactly is compared as that type.

**Test.** `test_a_frozen_tensor_may_have_been_cast_up_from_the_other_narrow_type`.

**Cost.** Up to three more passes over such tensors, before the first update.
