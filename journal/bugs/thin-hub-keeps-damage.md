# A hub that was left behind kept a damaged step for good

**Found by** the simulator, with `--uneven --seeds 41`.

**How it showed.** A bit flipped in version 0 on a thin hub. The others deleted that step before the repair had crossed its link, and it
reported unrepaired damage for ever.

**Cause.** Steps go only behind a hub's second checkpoint, and one that follows by a sketch makes no second.

**Fix.** A hub that is over two checkpoint intervals behind drops a damaged step that its own checkpoint covers.

**Test.** `ThinHubTest.ADamagedStepThatNoPeerStillHasGoesOnceACheckpointCoversIt`, and that seed.
