# A warm-up that all sites shared was limited after their hub's crash

**Found by** an independent test of [the fix for wrong rates in an outage](wrong-rate-hides-in-an-outage.md), which had caused it. No release had it.

**How it showed.** The first site to return was limited to 0.04, and the export held 0.40 to 0.87 of the progress. A site whose peers had left was limited for 990 updates.

**Cause.** The peers' largest steps from before the crash stood in for them while they were away. In a warm-up, those are far below their present ones.

**Fix.** That part was undone, so a wrong rate passes again if no peer is at work. [A milder form](warm-up-outlasts-a-crash.md) is older.

**Test.** `SizeLimit.KnowingItsStepsLimitsNoSoundLongWork`.
