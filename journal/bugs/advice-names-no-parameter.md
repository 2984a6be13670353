# After an edit on one rank, the others' advice named no parameter

**Found by** a review of the open bugs.

**How it showed.** The other ranks' error advised `buffers=['a parameter on another rank']`.

**Cause.** Ranks share only the kind of a change. `Edits::NameIn` has a phrase for a name that it lacks, and `Edits::Settle` puts that into its advice.

**Fix.** That error now sends the reader to the other rank's, which has the name. It costs nothing.

**Test.** `test_the_advice_after_another_ranks_edit_has_no_made_up_name`.
