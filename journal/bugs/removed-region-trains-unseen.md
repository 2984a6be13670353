# A removed region made versions while `status` said "drained"

**Found by** an independent test of the operator's commands.

**How it showed.** The file that removes a region reached every hub but that one. Its work went into versions for two minutes. `status` had no word of it, and after a `drain` told the operator to stop the hubs.

**Cause.** A removed region has two minutes to hand in its last work, but `status` left it out from the first moment.

**Fix.** Each hub says which removed regions it still reaches. `status` names them, and calls no run drained while there is one. `drain` itself was right: it failed until the region had gone.

**Test.** `test_a_removed_region_that_lacks_the_file_is_named_and_the_run_is_not_called_drained`.

**Cost.** None.
