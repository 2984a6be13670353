# Replacing disks one at a time lost pinned versions

**Found by** the project's own review, and shown by an independent test of its suspicions.

**How it showed.** Three disks were replaced in turn, each once `/readyz` was 200 and `status` showed no lag. The oldest of 24 pins was then
on no disk.

**Cause.** A new disk fetched kept versions last and newest first, dropped the shards that came while it wanted anything else, and called
itself ready meanwhile.

**Fix.** Pins and the undo version are fetched first, and shards that were asked for are always taken. Until a hub has them, `/readyz` is
503 and `status` says which it lacks. Readiness after a new disk is later by that fetch: 19.5 s for 5 in a trial with 7 pins at 10 Mbit/s.
Votes don't wait, or a pin that every hub has lost would stop the run. Periodic versions don't hold up readiness either: on a full link one
takes hundreds of versions to fetch, which would stall every rolling restart. The manual says how to wait for them.

**Test.** `Keeping.DisksThatAreReplacedOneByOneAsEachHubLacksNothingLoseNoPin`. The simulator now fails if a kept version's last copy goes
by anything but a lost disk.

The finder's script gives a hub 60 s to be ready, which its 24 pins can now exceed. A second reader's copy gives it 150 s. It loses the pin on 98bbdac, and now finds it on every disk.
