# After a worker's restart, a region on a sketch was given an older version

**Found by** the simulator, in 1 of 300 seeds of `--kind stripes --voters`. The bug needs no change of voters, but those seeds have three times as many faults.

**How it showed.** A region trained from a sketch of version 14, while its hub's own model was at version 0. A worker restarted, and the region was given version 0.

**Cause.** A new process must reach the newest version that it has shown, sketches included. A new shift of the same process went by the last exact version.

**Fix.** `Serving::Suspend` raises the version to reach, as a start does.

**Test.** `Pace.ARegionOnASketchIsGivenNoOlderVersionAfterAWorkerRestarts`.
