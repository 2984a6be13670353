# An `editing` block inside another stopped the job

**Found by** an independent test of the clients.

**Cause.** The inner block began by judging the outer block's edit, which looked like a load.

**Fix.** An inner block does nothing. It costs nothing.

**Test.** `test_an_editing_block_may_lie_in_another`.
