# A replaced head that is cut off begins a new shift from its old version (open)

**Found by** `headwater-sim --kind sites --spares --seeds 3444` at ab15f52, which fails with "a region was given an older version". The suite runs only the first 100 seeds.

**How it shows.** A head loses a worker and is then cut off, and spares replace its whole hub. They serve version 2 to the sites. The old head gets a worker back, and serves version 0 again.
Sites that dial it give it their model of version 2. It replaces that model with version 0, and removes the sites.

**What it costs.** No site goes back: each waits for the version that it has seen. With that one check switched off, the seed passes all others. But those sites have no rounds at that head, and a new reader there gets the old version.

**Cause.** Before [shifts](../shifts.md), a lost worker restarted the head. A restarted head with no leader offers its region no version that is older than a site's (`Serving::OfferToRegion`).
A head that only changes its shift still counts as recovered, so it serves at once and skips that rule.

**Not tried.** The first offer of each shift could obey the same rule. The simulator would then have to treat such a shift as it treats a restart with no leader. Its check is unchanged.
