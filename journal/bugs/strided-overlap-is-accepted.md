# `join` took a parameter that was some columns of another

**Found by** an independent test of the clients.

**How it showed.** The export had two values for each shared place.

**Cause.** The check skipped tensors with gaps.

**Fix.** Such a tensor's first value counts. Two that both have gaps and begin apart still pass, as two halves of one matrix must.

**Test.** `test_a_parameter_that_is_some_columns_of_another_is_refused`.
