# A hub's restart let a limited site's work in whole

**Found by** an independent test of weighing. After one restart, the versions' error went from 0.003 to over 1.

**Cause.** A head began with no sizes. The first site to dial had no peers, and its update held all steps since the crash.

**Fix.** Tallies carry [each site's record](../lasting-verdicts.md) when it changes, and a head goes on from those. A restore keeps them too.
A head that took such work before it had the ledger [drops its open delta](empty-disk-admits-quarantined-site.md). After four restarts, the error is now 0.0032.

**Test.** `test_a_site_stays_limited_while_it_works_alone`.

**Cost.** About 30 bytes and the site's name in the ledger, whenever its size has changed by half.
