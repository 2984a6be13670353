# Some small tensors got none of their work

**Found by** an independent test of the model in the hubs. Beside a fast vector, 32 tensors of 16 values moved 10,000 times slower. After 180 steps two of them held exactly 0.

**Cause.** A run lists only a few quiet stretches, and the quietest won. Scaling those up made their block's step coarser for the neighbours that had no place. A tensor that waits only grows, so it
ranked ever lower.

**Fix.** The stretches take turns, from a place that a hash of the tile gives. To compare a stretch with its own block instead was considered: a neighbour that is quiet only once the stretch is scaled would still starve.

**Test.** `Starving.MoreQuietTensorsThanAListHoldsTakeTurns`. **Cost.** None.
