# A forked child never left the `with` block

**Found by** an independent test of the clients.

**How it showed.** A child that was forked inside the block, to write a checkpoint, hadn't exited after 40 s.

**Cause.** `close` waited for threads that the child doesn't have.

**Fix.** In another process than the one that joined, `leave` and `close` do nothing, and no optimizer is followed.

**Test.** `test_a_forked_child_ends_and_leaves_its_parents_site_alone`.

**Cost.** None.

A C++ child that destroyed its `Site` hung in the same way. It now leaves the exchange alone, which `Leaving.IsLeftToTheParentByAForkedChildThatDestroysItsSite` shows.
