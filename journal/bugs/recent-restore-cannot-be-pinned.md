# A recent restore couldn't be pinned once its source was released

**Found by** an independent test of the operator's tools.

**How it showed.** `pin` of the restore said to name its source, and `pin` of the source said that it was gone, though every hub had its checkpoint as the current model.

**Cause.** The check knew only the range of recent versions, and not that a restore among them holds its source's checkpoint.

**Fix.** The source of a recent restore can be pinned.

**Test.** `test_the_source_of_a_recent_restore_can_be_pinned_again`.
