# A doubled slash in a bucket's path made `backup --every` upload copies without end

**Found by** an independent test of backups.

**How it showed.** With the target `s3://pail//run`, each try uploaded a whole backup and then said that its record was missing. One call left three copies.

**Cause.** The upload dropped the doubled slash, and the listing didn't. The missing record had the code that means "the hub lacks the version", so the command tried again.

**Fix.** The path is put in its normal form, and a `..` is refused. A missing file of a backup counts as damage.

**Test.** `test_a_bucket_keeps_backups_and_each_mistake_is_named` uses both spellings.

**Cost.** None.
