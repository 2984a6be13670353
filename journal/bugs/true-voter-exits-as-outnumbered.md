# A voter with the true history exited, and advised moving its disk away

**Found by** an independent test of [a fix for hubs of another history](other-history-outlives-its-voters.md), which had caused it. No release had it.

**How it showed.** Three of five regions had briefly run on old snapshots. When the other true voter was down for 15 s, the hub called the strangers a majority and exited.

**Cause.** The new rule counted regions without a vote, and hubs that had ended long ago.

**Fix.** The rule was undone.

**Test.** It has none of its own. The same rule would make `OtherHistories.KnownBugAHubStopsThoughItsOwnVotersWereReplaced` pass unexpectedly, which fails the suite.
