# A hub with a new disk gave up one checkpoint after another

**Found by** an independent test of the core.

**How it showed.** On equal links of 2 Mbit/s with `checkpoint_every = 4`, a replica with a new disk began 14 checkpoints in 157 s, and
never voted. With default keys, a restarted hub on a thin link did the same.

**Cause.** A hub offered only its newest four checkpoints. Kept versions pushed the leased one off that list while it was still being
fetched, so the peer took it for gone.

**Fix.** The leased checkpoint is always on offer to the peer that leases it.

**Test.** `ThinHubTest.ALeasedCheckpointStaysOnOfferHoweverManyAreNewer`.
