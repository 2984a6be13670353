# A backup held the cluster file of the machine that made it

**Found by** two independent tests of the operator's tools.

**How it showed.** The machine that made backups had an old copy of the file. A new run then silently had the earlier update rule, and credited an added region's tokens to a region named "3".

**Cause.** The command stored its own file, and named regions by it.

**Fix.** It asks the hub for the file, along with the revocations. `init` takes removed regions from there too, so [an old copy of the folder](new-run-forgets-revocations.md) brings none back.

**What failed.** The hub first gave the last text that it had taken anything from. An independent test changed a budget and the update rule together, and the backup had a rule that still waited for a restart.
The hub now joins the keys that it started with to the newest regions. A hub may also lack another region's new budget, so `init` names the differences to the old folder too.

**Test.** `test_a_backup_has_the_hubs_cluster_file_though_its_own_folder_is_old`.

**Cost.** Any member can read the cluster file.
