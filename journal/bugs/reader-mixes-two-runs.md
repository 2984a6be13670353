# A reader took a run from a backup for the old run

**Found by** a test from the manual, which left an evaluator running while the run was made again from a backup.

**How it showed.** With `--credentials-from` and the same addresses, the `Reader` dialled the new run without a word. It got a second digest for version 8.
The loss that it had measured on the old version 8 went into the new ledger, as that of the new version 8. `ledger --follow` and `tensorboard --follow`
had no check either, and would have gone on at their old index.

**Cause.** Only the credential told a reader which run it had reached. A run from a backup may keep the credentials, and numbers its versions from 0.

**Fix.** `SameRun` remembers the digest of the ledger's first entry, which backups use to tell runs apart too. A reader checks it before it holds a version
or reports, and a command that follows checks it whenever it looks for a hub. Another digest is a lasting error. Following the new run would be
wrong for a loop that names its results by version. The calls of the C++ `Reader` that hold nothing still don't check.

**Test.** `test_readers_of_the_old_run_dont_take_the_new_one_for_it`.
