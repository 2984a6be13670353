# A stream of several sets ignored their weights

**Found by** an independent test of how the run hands out data.

**How it showed.** With equal weights, a site trained 1 file of one set and 39 of the other.

**Cause.** To keep its lease, a stream took a file and gave it back at each step. That used up the mixture's turns.

**Fix.** A step on an open file counts as asking, so that trick is gone. `GiveBack` also returns a batch's turn.

**Test.** `test_a_mixture_of_files_follows_its_weights_whatever_their_length` and `Streams.BatchesThatAreGivenBackDoNotShiftAMixture`.
