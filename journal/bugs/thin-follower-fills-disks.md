# One thin hub that doesn't vote filled every replica's disk

**Found by** an independent test of agreement and disks. Trying the fix showed the thin hub's own growth.

**How it showed.** A region's budget fell from 100 to 0.3 Mbit/s. Replicas with three times the planned disk filled up with 138 steps, and
versions stopped. With the replicas mended, the thin hub's own folder still grew from 33 to 48 files in 90 s.

**Cause.** A lease kept up to 64 checkpoint intervals of steps, whatever their size. And nothing dropped a partial checkpoint that a hub had
given up for a newer one.

**Fix.** A lease is ignored once its steps outweigh one checkpoint, or 1 MiB for a tiny model: a link that can ever catch up needs no more.
A hub that turns to a newer checkpoint drops the partial payloads before it. `plan` now counts three more checkpoints, 24 bytes a value, for
leases.

**Test.** The two of `ThinHubTest`. Whole hubs in the simulator hardly showed it: a hub that follows by a sketch asks for a lease only
every two minutes, so it takes many versions a second to fill a disk.
