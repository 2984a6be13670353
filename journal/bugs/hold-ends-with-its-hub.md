# A restart or a takeover lost a version that a reader held (partly open)

**Found by** the developers, who had recorded it as a limit.

**How it showed.** An evaluator held a version while the run moved on. Its hub restarted, and the next read failed with "this hub doesn't hold version N". A slow backup met the same, and had to start again.

**Cause.** A hold was only in a stripe's memory. Readers renew their holds every second, but a new process drops what it doesn't need sooner than that. A spare's copy had only the newest chain and the kept versions.

**Fix.** A stripe writes the held versions' numbers to its disk before it confirms a hold. Its next process keeps those for 30 s from when it could first drop anything. So does the next shift of the same process.
A spare copies what held versions need, as it does kept ones, and takes the numbers along into its store.

**Turned down.** Dropping nothing for 30 s after each start. That needs no file, but a hub that keeps crashing would fill its disk, and a full disk would stay full for longer.
Holds in the ledger would make every hub store a checkpoint for each version that an evaluator reads.

**Tests.** `tests/cli/test_holds.py`, with seeded stops, crashes and reboots.

**Cost.** One small fsync for each new hold. A spare copies up to one more checkpoint for each held version, if it has the room.

**What is left.** A spare without a copy can fetch only what other hubs still have. `test_a_hold_outlasts_a_takeover_by_a_spare_without_a_copy` is expected to fail.
`restripe` can't keep old steps, since the ledger's digests are of the old stripes' parts.
