# A new head could serve an older version than the one that it replaced

**Found by** an independent test of recovery, by reading. A new check of the simulator then failed in 6 of 1,000 seeds. It was not shown on real hubs.

**How it showed.** A spare fetched the run's newest version, while the old head ran on and showed later ones. With its grant, the spare served the version that it had fetched.
Sites and readers refuse to go back by themselves, so only a new one could have seen that.

**Cause.** The version that a head must reach was worked out once, when it recovered.

**Fix.** A grant that follows another machine's raises it to the version at that grant. A hub's machines now raise their claims at the grant, so that none that returns meanwhile ends an incarnation that has given receipts.

**Tests.** `Restarts.ASpareServesNoVersionFromBeforeItsGrant`, that check, and `spec/grants.pml`, whose `REACH_ONCE` is the old rule.

**Cost.** A spare that becomes the head first applies the versions that were made while it fetched, even if the old head is dead.
