# Three crashes of one rank stopped its site for good

**Found by** an independent test of the ranks.

**How it showed.** One rank died three times between a plan and the end of its upload, while no other site worked. The site then made 0 updates in 200 steps.

**Cause.** The survivor's dropped updates counted as unsettled until the next model, and three of those stop a rank from sealing. Without work, no model came.

**Fix.** `Session::wants_seal` doesn't count dropped updates. Their codes are freed at the reset, so the limit guarded nothing. It cost nothing.

**Test.** `SessionTest.DroppedUpdatesDoNotStopItFromSealing`. A trial fix of the ranks' deadlock alone did not cure this.
