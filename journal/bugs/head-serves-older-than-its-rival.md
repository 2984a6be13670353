# A new head could serve an older version than the one that it replaced

**Found by** an independent test of recovery, by reading. A new check of the simulator then failed in 6 of 1,000 seeds. It was not shown on real hubs.

**How it showed.** A spare fetched the run's newest version, while the old head ran on and showed later ones. With its grant, the spare served the version that it had fetched.
Sites and readers refuse to go back by themselves, so only a new one could have seen that.

**Cause.** The version that a head must reach was worked out once, when it recovered.

**Fix.** A grant that follows another machine's raises it to the version at that grant. A hub's machines now raise their claims at the grant, so that none that returns meanwhile ends an incarnation that has given receipts.

**Tests.** `Restarts.ASpareServesNoVersionFromBeforeItsGrant`, that check, and `spec/grants.pml`, whose `REACH_ONCE` is the old rule.

**Cost.** A spare that becomes the head first applies the versions that were made while it fetched, even if the old head is dead.
On a link that is left behind, that is about a second fetch. On one that barely follows the run, the vote that comes first takes longer with or without this rule: at 0.35 of 4 Mbit/s, no work counted in the 220 s after a takeover.
A trial that asked for the grant 30 s after the fetch, without the vote, had work count after about 250 s. It was not kept, since the old head could then no longer return in a bare majority.
