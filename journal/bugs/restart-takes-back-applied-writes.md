# A restarted hub took back writes to buffers that were applied

**Found by** an independent test of the core.

**How it showed.** A lone site counted in two buffers, and its hub was killed for a second. After about one kill in three its counts fell, and the export had 50,028 of 50,600, though every verdict was `applied`.

**Cause.** A hub gives verdicts from its ledger, which may be ahead of its model. The old process still had such a delta in its regional model, but a new one has not. The site let go of its writes at the verdict,
took the older model's values for another site's, and counted on from there. The hub also took a write for no change if its older model happened to have that value.

**Fix.** A verdict names a version that holds the delta, and the write stays unconfirmed until the loop has merged that version. After a restart the site holds such values, and its updates are marked so that the hub keeps their writes whole.
So is an update that was sealed for the old process.

**Rejected.** Holding verdicts back at the new hub. The old one may have given them already, ahead of the last model that the site got.

**Tests.** `test_a_restarted_hub_that_is_behind_takes_back_none_of_a_sites_counts` and `SessionTest.AnAppliedUpdateStaysOpen...`.

**Cost.** A new field in a verdict, without which an older hub's sites behave as before.
