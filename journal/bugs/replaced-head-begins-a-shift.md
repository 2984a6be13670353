# A replaced head that was cut off began a new shift from its old version

**Found by** `headwater-sim --kind sites --spares --seeds 3444` at ab15f52, which fails with "a region was given an older version". The suite runs only the first 100 seeds.

**How it shows.** A head loses a worker and is then cut off, and spares replace its whole hub. They serve version 2 to the sites. The old head gets a worker back, and serves version 0 again.
Sites that dial it give it their model of version 2. It replaces that model with version 0, and removes the sites.

**What it costs.** No site goes back: each waits for the version that it has seen. With that one check switched off, the seed passes all others. But those sites have no rounds at that head, and a new reader there gets the old version.

**Cause.** Before [shifts](../shifts.md), a lost worker restarted the head. A restarted head with no leader offers its region no version that is older than a site's (`Serving::OfferToRegion`).
A head that only changes its shift still counts as recovered, so it serves at once and skips that rule.

**Fix.** In a region with spares, each shift now begins as a restart does. The head serves once a leader has confirmed its ledger, or every other machine has said that it showed no more.
Until then its sites train under that rule. The confirmation is asked for while the sites dial.

**Not taken.** To apply only the rule for sites, and serve readers at once. A new reader would still have got the old version, and the simulator's check would have had to allow that.

**Cost.** A cut-off region that loses a machine for good serves no readers until the cut ends, as before shifts. Its sites train on.

**Test.** `Shifts.AHeadThatMayHaveBeenReplacedServesAgainOnlyOnceALeaderConfirmsIt`.
