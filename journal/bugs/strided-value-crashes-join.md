# A buffer of one value with a stride crashed `join`

**Found by** an independent test of the clients. `x[:, 0]` of a single row raised torch's "stride(-1) must be 1".

**Cause.** Torch takes a single value for contiguous whatever its stride, and keeps that stride in copies. But it shows the bytes only of one whose stride is 1.

**Fix.** The wrapper gives it that stride wherever it takes a tensor's bytes. It cost nothing.

**Test.** `test_a_buffer_of_one_value_may_have_a_stride`.
