# A hub that was behind spent its link on kept versions

**Found by** the simulator, in 1 of 1,500 seeds with spares (11091).

**How it showed.** A hub whose link could just keep pace stayed 5 to 17 versions behind for 150 s. It was sent 17 shards of checkpoints
meanwhile, and none after the fix.

**Cause.** A hub wants no step while slices still trickle in, and took that for having nothing else to fetch. Fetching unstored versions by
name gave it more to ask for.

**Fix.** Kept versions are asked for only by a hub that is within two versions of the newest, and only up to the one that it has applied.

**Test.** Only that seed, `--kind hubs --spares --seeds 11091`, which isn't in the suite.
