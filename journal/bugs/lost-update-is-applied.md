# With two heads, updates that were called lost were applied

**Found by** the simulator, and long admitted in the guarantees. An independent test then showed it on real hubs.

**How it showed.** A head restarted while cut off, and took its site's updates. The site moved to the spare, and was told that 54 updates were in no version. The spare
died, the old head's links returned, and the export held 51 of them.

**Cause.** A site took an update for lost once a new incarnation had closed all earlier ones. A head without an incarnation wasn't among those, and later handed its work in under a higher one.

**Fix.** Each Credit names the only incarnation that may hand the update in. A head that has none promises one more than the highest that its ledger or a site knows. If it is granted
a later one, it gives up its model and its open delta, and refuses what was still on its way. A hub calls an absent update lost only if its own incarnation is at least the promised one, or if it has judged a version that
the update is too old for.

**Tests.** `ReceiptBook.CallsNothingLostWhileAnotherHeadMayStillHandItIn`, `ReceiptBook.PromisesThe...`, `Heads.OneThatWasGrantedALater...` and `sim.spares.sites`, whose sites now dial any running head.

**What failed.** Dropping work if another incarnation was opened after the version that the head resumed from misses a grant that came before that version. The bound on age alone would be enough, but
would hold up fates for 40 versions after two quick restarts.

**Cost.** A head that is granted a later incarnation than it expected, as when its last process died just after asking for one, loses the work since its start.
