# A Trainer with workers crashed on rows of uint16

**Found by** an independent test of [the fix for streams of tensors](tensor-stream-runs-out-of-files.md), which had caused it. No release had it.

**How it showed.** The first batch raised an `AttributeError`. Rows of int32 worked.

**Cause.** A worker pickled a clone of each tensor. torch can pickle a uint16 tensor, but not load it.

**Fix.** Each tensor goes as its type, its shape and its bytes.

**Test.** `test_a_worker_sends_rows_of_any_tensors_as_they_are`.
