# An earlier `unpin` undid a confirmed pin

**Found by** two independent tests, of stored data and of the running cluster.

**How it showed.** `unpin V`, `pin V` and `pin W` within 2 s, at different hubs, all succeeded. V was then not pinned, and was thinned out.
Killing the pin's hub did the same as the third command.

**Cause.** A hub repeated a wish for 2 s whenever the ledger didn't match it, even after it had been granted. Nothing said which state a pin
or unpin was made in.

**Fix.** The ledger's tip has the index of the last change of pins. The hub stamps it into the wish, and the leader ignores any other. A
command that is still waiting gets a fresh stamp when it asks again, so concurrent pins may take a round trip more. Only forgetting a
granted wish would have left it in the reports that are on their way.

**Test.** `Wishes.AFinishedUnpinNeverActsAgain` and `Wishes.AnUnpinThatReachesTheLeaderLateUndoesNoLaterPin`.
