# An old disk that passes for current loses acknowledged versions (a limit)

**Found by** the design, which states it as a limit of P1.

**How it shows.** Hubs go on from an old copy of a disk, and give an acknowledged version's number to another. It takes a wrong `vouch`, a snapshot that brings the runtime folder back too, or more than r old disks.

**No rule can mend it.** Take the voters a, b and c, with c down. In each bad run, a and b acknowledge a version first. In each sound run they don't.

| The bad run | The sound run | Why hubs must go on in the sound run |
|---|---|---|
| a dies. b gets its earlier disk back, and is vouched for | a dies. b reboots, and is vouched for | It is the [only way on](rebooted-replica-needs-an-operator.md) |
| a dies. b gets its earlier disk and runtime folder back | a dies. b's process restarts | P7 |
| a and b both get their earlier disks back | a and b reboot | P7, or every power cut would need an operator |

Then c returns. In each row, every machine that is left has the same disk, memory and messages in both runs.

**What was narrowed.** The runs differ if any other hub has the version. Since [the roll call](../roll-call.md), any number of old disks lose nothing that some region's head still holds, unless an operator vouches.
Hubs also [refuse a word](vouch-takes-a-known-old-copy.md) for a disk that they know to be old.

**Tests.** `Recovery.KnownBugAnOldDiskThatPassesForCurrentLosesNoVersion` has the three bad runs. `Recovery.OldDisksBeyondTheLimitLoseNothingThatAnyHubStillHolds` passes.

**Since 0.5.0.** This is a limit, and [the manual](../../docs/guarantees.md#what-the-machines-must-do) has it.
