# An applied update was reported as lost, after a namesake had worked

**Found by** an independent test of the clients.

**How it showed.** A site was cut off between an upload and its receipt. A replacement under its name had work in 8 more deltas, and the hub restarted. The first site was told
`refused_closed`, while the export held that step.

**Cause.** The books kept a name's last 8 deltas, and the site took absence from them as proof.

**Fix.** The books know every applied update of every session: the last 8 rows with their deltas, and older ones as merged ranges. A Hello says which sessions it asks about. A tally's
row used to span updates that the hub never had, which would now make a lost one look applied. So a launch is introduced again after a gap, which older readers take too.

**Tests.** `Books.KnowEveryAppliedUpdate...` and `Books.DoNotTakeAnUpdateBetweenTwoAppliedOnesForApplied`.

**What failed.** Eight rows for each session is again a bounded list, which a site that reconnects often can outrun.

**Cost.** A hub keeps about 500 bytes for each launch, and 48 for each gap. Each refused or lost update adds the site's name to the ledger once more. A very late fate may lack its delta.
