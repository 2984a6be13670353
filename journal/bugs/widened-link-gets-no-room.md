# A region whose link was widened stayed behind for minutes

**Found by** an independent test of suspected faults.

**How it showed.** After 220 versions on a link that was too thin, a hub with half of the others' rate was still 39 versions behind after
150 s, and none of its work was applied.

**Cause.** A hub got room to catch up only in its first 200 versions behind, also those in which it was left behind and could use none.

**Fix.** `CatchUpRoom` gives room in stints, and again as soon as a hub moves or gains. That came before this check. The finder's script now
has the hub level after 97 s, with 140 of 142 updates applied meanwhile.

**Test.** `CutPolicyTest.AHubThatUsedUpItsRoomGetsMoreOnceItMoves` and `AHubKeepsItsRoomWhileItGainsAndElseGetsItNowAndThen`.
