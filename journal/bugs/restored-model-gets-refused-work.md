# After a restore, a hub that was behind added its refused work to the restored model

**Found by** an independent test of the core. 0.3.0 has the same code.

**How it showed.** A region had a sixth of the others' bandwidth. After a `restore`, its site logged that it took the restored weights, but they held a part of the work that the restore had refused.
That part faded over some 30 versions, while the site's work counted. The site's buffers were those from before the restore, and got into later versions.

**Cause.** A region that starts anew must forget all of its earlier deltas. `Outbox::Settle` named those with no verdict, and those that were judged up to the version that it adopted.
A hub that is behind already has verdicts from later versions. If all of its deltas had one, those stayed in its prediction.

**Fix.** A model that starts anew settles every delta that the region has closed. A delta that is refused as diverged takes the same path.

**Test.** `Outbox.AModelThatStartsAnewHoldsNoEarlierDeltaWhereverItsVerdictIs`, over 200 drawn orders of deltas, verdicts and adoptions.

**Cost.** None.
