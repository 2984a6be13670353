# A backup held the cluster file of the machine that made it

**Found by** two independent tests of the operator's tools.

**How it showed.** The machine that made backups had an old copy of the file. A new run then silently had the earlier update rule, and credited an added region's tokens to a region named "3".

**Cause.** The command stored its own file, and named regions by it.

**Fix.** It asks the hub for the file, along with the revocations. `init` takes removed regions from there too, so [an old copy of the folder](new-run-forgets-revocations.md) brings none back.

**Test.** `test_a_backup_has_the_hubs_cluster_file_though_its_own_folder_is_old`.

**Cost.** Any member can read the cluster file. If an edit changed both a budget and a key that waits for a restart, the backup has that key already.
