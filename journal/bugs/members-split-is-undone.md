# The Trainer's callback undid a split of the data among members

**Found by** an independent test of the clients.

**How it showed.** Two members split a stream with `split_dataset_by_node`. In an epoch 250 of 800 rows were trained by both, and 250 by neither. A `DistributedSampler` did the like.

**Cause.** The callback gives each member an epoch of its own. Those two shuffle by the epoch, and then take a part.

**Fix.** The callback gathers which parts the site's ranks take. If some part is none of theirs, it leaves the loader's order alone.

**Test.** `test_a_stream_keeps_its_split_and_is_shuffled_where_that_is_safe`.

**Cost.** Such a member repeats its first batches if it starts again with no checkpoint, as it would without Headwater.
