# Versions stopped while a step took over 5 s to fsync

**Found by** an independent test of the hubs, with a shim that delayed each fsync of a payload by 6 s.

**How it showed.** No version came in 120 s, and the leader logged 21 times that version 2 was cut again. It often blamed a sound hub. With 3 s on every fsync of one voter of a bare majority, none came either.

**Cause.** Three time limits started work over, and none of them grew far enough.

- A cut whose slices had all arrived no longer moved, so it counted as stalled after about 5 s. The new cut took as long to write.
- The time allowed for a version doubled only up to 16 times the links' estimate. So any other slow work, such as combining a slice, could also start over for ever.
- A ballot waited at most 16 s for a voter's write.

**Fix.** A cut is not made again while it only waits for disks: a majority and every current voter have all slices, and no two stored copies differ.
The time allowed for other work doubles without a bound, unless an owner's disk has failed. A slice may then be lost, and a long wait would outlast the cure of a full disk.
A ballot now waits up to 64 s. Its leader keeps more than 16 s only if the election itself was that slow, so a cut-off leader resigns as soon as before.

| Real hubs, one run each | Before | Now |
|---|---|---|
| 6 s for a payload's fsync, at all hubs or at one of a bare majority | No version | One every 6 s |
| 3 s for every fsync of a needed voter | None in 72 s | 5 in 168 s |
| The same at the leader | None in 72 s | 8 in 168 s |

**Tests.** `SlowWork.*`, and `SlowDisks.ABareMajorityGoesOnThoughEachVoteTakesTwentySeconds`.

**What is left.** A voter reports nothing during its own writes, so the leader may still cut a version twice before the doubling covers that. A voter that is silent for over 64 s at a time counts as down.

**Cost.** If a needed disk hangs for good, the log no longer repeats that the version is cut again.
