# A site that warms up while its hub is down can be limited (open)

**Found by** an independent test of [the fix for wrong rates in an outage](wrong-rate-hides-in-an-outage.md). The bug is older than that fix, whose first form made it far more likely.

**How it shows.** A site's peers have left, and its hub crashes early in a warm-up. The site's steps mostly agree, and its long update is limited to 0.2.

**Cause.** A restarted hub takes the peers that it recalls to be pausing, and holds new work to the largest size that they had. Such a limit stands until a peer works again, or until they are forgotten.

**Left to try.** Record in the ledger that a site has left. No fix has been tried.

**Test.** `SizeLimit.KnownBugAnOnlyMemberThatWarmsUpWhileItsJudgeIsDownIsNotLimited` is expected to fail.
