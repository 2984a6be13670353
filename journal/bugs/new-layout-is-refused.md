# A change to `channels_last` after `join` was refused as an edit

**Found by** an independent test of the clients.

**Cause.** The wrapper samples a tensor in the order of its memory, so the same weights gave another sample.

**Fix.** A sample keeps the places that it first had.

**Test.** `test_another_layout_of_the_same_weights_is_no_edit`.

**Cost.** One more small operation for each sample of a tensor whose layout has changed.
