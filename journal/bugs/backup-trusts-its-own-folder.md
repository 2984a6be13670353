# A backup took the model's files from the command's own folder

**Found by** independent tests of backups and of the operator's tools.

**How it showed.** A backup that was made with a hub's folder lacked the configuration and the tokenizer, and nothing said so. The cluster file [had the same fault](backup-takes-a-stale-cluster-file.md).

**Cause.** The command read those files from its own folder, and the manual gave them to no hub.

**Fix.** Hubs get `model-files` with the first weights, and a command whose folder lacks it asks the hub. If both lack it, the backup says so in its record and in a warning. `init --credentials-from` then takes the files from the old folder, as it does for a backup of 0.3.0.
`init --from` now makes the folder even if it is empty, so that a run without such files gets no warning.

**Turned down.** Refusing the backup. The weights matter far more than files that the model's publisher also has.

**Tests.** The first two of `tests/cli/test_backup_contents.py`.

**Cost.** A run that 0.3.0 began from a single file gets a needless warning, until the operator makes the folder.
