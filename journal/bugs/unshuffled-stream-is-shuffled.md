# The Trainer's callback shuffled the files of a stream that never shuffles

**Found by** an independent test of the clients. Eight files, from easy to hard, were read in the order 4, 1, 5, 3, 2, 7, 0, 6, though the manual says that such a stream keeps its order.

**Cause.** A member gets its own order from an epoch of its own. In any epoch but 0, `datasets` shuffles a stream's files, whether or not `shuffle` was called.

**Fix.** A stream of `datasets` with no part that shuffles gets the Trainer's own epoch, also inside a wrapper.

**Test.** `test_a_stream_keeps_its_split_and_is_shuffled_where_that_is_safe`.

**Cost.** Members that share the files of such a stream now read them in one order, and each is warned of that. A job that resumes from an earlier checkpoint goes on in the files' own order.

The same test found that the changelog didn't name another change of order: a sequential sampler begins at a place of the member's own. That stays, since members with one data set would otherwise train on the same batches.
