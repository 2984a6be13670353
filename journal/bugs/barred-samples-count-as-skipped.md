# Samples that were barred by index could count as skipped, against the manual

**Found by** an independent test of the samples.

**How it showed.** After a bar of a set's last 100 samples, the table had 100 skipped, above a line that said that they count as done.

**Cause.** A site hands barred places in with the batch that follows them. If none follows, it reports them as barred, which the ledger counts as skipped.

**Fix.** Both counts are true to P9, so only the words were wrong. The manual and `headwater data` now say "done or skipped". The finder's script asks for the old words' meaning, and so still fails. There is no test.
