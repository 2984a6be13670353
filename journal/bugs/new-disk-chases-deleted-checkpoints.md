# A new disk never recovered if checkpoints came faster than every half second

**Found by** an independent test of the operator's tools.

**How it showed.** With `history = 0`, `checkpoint_every = 4` and 50 versions a second, a voter with a new disk chose another checkpoint twice a second, and got none.

**Cause.** A hub chose every 500 ms, from the offers that had answered its last lease. By then the peers had deleted those checkpoints.

**Fix.** If a peer's offers lack the chosen checkpoint, the hub chooses again at once. In the finder's script it now votes after 1 s.
Taking the newest offer on a tie would not have done, since that one too lasted under 500 ms.

**Test.** `OldRuns.AnEmptyHeadGetsACheckpointThoughEachIsSoonDeleted`.

**Cost.** None. A checkpoint must still last for a round trip.
