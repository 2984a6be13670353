# After a leader's crash, an export didn't wait for the closing version

**Found by** an independent test of the operator's commands. `leave` had confirmed a move of 0.030, and the export had 0.0195.

**Cause.** An export goes ahead after half a second in which no closing is due. A new leader decides that only once it has heard the hubs, which takes 0.8 s if two are missing. Until then, "unknown" read as "no".

**Fix.** A closing counts as due until the present leader has said otherwise.

**Test.** `Weighing.ANewLeaderRulesOutNoClosingVersionBeforeItHasHeardTheHubs`.

**Cost.** An export during an election may wait a second longer.
