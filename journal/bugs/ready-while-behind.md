# `/readyz` was 200 for a hub that was far behind

**Found by** two independent tests, of the running cluster and of the operator's tools.

**How it showed.** A hub that had been stopped for 12 s gave its first 200 when it was 21 to 152 versions behind, for about a round trip. A
rolling restart would then stop the next replica.

**Cause.** The lag was measured against the hub's own ledger, which is still old when the hub first hears a leader.

**Fix.** A hub is ready only once the present leader has sent it an agenda, and its served version is within 2 of the one named there. A
change of leader now costs a further round trip of 503.

**Test.** `Serving.ARestartedHubNeverTakesItsOwnOldLedgerForTheLeaders` and `DiagnosisTest.AHubIsReadyOnceTheRunCanCountOnIt`.
