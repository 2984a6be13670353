# The Trainer's callback made a stream train on its validation rows

**Found by** an independent test of the PyTorch wrapper.

**How it showed.** A shuffled stream was split by `take(128)` and `skip(128)`. With the callback, 67 of the held-out rows were trained on, and without it none.

**Cause.** A member gets its own order from an epoch of its own. `datasets` reshuffles beneath `skip`, so other rows were skipped than `take` held out.

**Fix.** A stream with a part that picks rows by position stays at epoch 0, also in a fast member's further epochs. That is `skip`, `take`, a `shard` by rows, or a function that is given
indices, at any depth of the stream and of streams that wrap it. The member's log says that it needs files of its own.

Leaving every stream's epoch alone would have been simpler, but all members would then read each shuffled stream in one order. A shuffle of the output
doesn't help, since they would still train on the same rows within a buffer's length.

**Test.** `test_a_stream_keeps_its_split_and_is_shuffled_where_that_is_safe`.

**Cost.** Members read such a stream in the same order. The parts are found by their class names, which the test pins.
