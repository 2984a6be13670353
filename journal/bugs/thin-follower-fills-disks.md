# One thin hub that doesn't vote filled every replica's disk

**Found by** an independent test of agreement and disks. Trying the fix showed the thin hub's own growth.

**How it showed.** A region's budget fell from 100 to 0.3 Mbit/s. Replicas with three times the planned disk filled up with 138 steps, and
versions stopped. With the replicas mended, the thin hub's own folder still grew from 33 to 48 files in 90 s.

**Cause.** A lease kept up to 64 checkpoint intervals of steps, whatever their size. And nothing dropped a partial checkpoint that a hub had
given up for a newer one.

**Fix.** A lease keeps steps only until they outweigh one checkpoint, or 1 MiB for a tiny model: a link that can ever catch up needs no
more. After that it keeps just its checkpoint, and only the two oldest such leases do. Ending the whole lease, as the first fix did, would
never let a thin hub finish even one checkpoint. A hub that turns to a newer checkpoint drops the partial payloads before it. `plan` now
counts four more checkpoints, 32 bytes a value, for leases.

**Test.** Those of `ThinHubTest`. Whole hubs in the simulator hardly showed it: a hub that follows by a sketch asks for a lease only
every two minutes, so it takes many versions a second to fill a disk.
