# `init --from-backup` took the folder of a live run

**Found by** an independent test of backups.

**How it showed.** The operator named the old folder in place of a new one. `init` added `backup` to its cluster file, `status` said nothing, and each hub that restarted refused its own disk.

**Cause.** `init` judged by the folder's marks of `format`, which a run of `begin` and an operator's folder don't have. Running hubs didn't compare the key.

**Fix.** `--from-backup` never changes a cluster file that exists. It only copies the backup again, if the file names that very one. A running hub refuses a file with another `backup` or `id`, and `status` says so.
The error about the disk now names a wrong file as the first thing to check.

**Test.** `test_a_backup_starts_no_run_in_the_folder_of_another`.

**Cost.** The file must be edited after `init --from-backup`, as the manual already had it, and not before.
