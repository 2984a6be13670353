# The counter of acknowledged tokens fell while a hub recovered

**Found by** an independent test of the operator's tools.

**How it showed.** On a new disk it went from 438,400 to 211,600 and up again, which Prometheus takes for a reset.

**Cause.** It showed the total of whatever part of the ledger had been fetched.

**Fix.** A hub leaves the series out until it has recovered.

**Test.** `Metrics.AHubThatStillFetchesTheLedgerShowsNoTotalOfIt`.
