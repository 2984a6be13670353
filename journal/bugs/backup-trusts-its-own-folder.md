# A backup takes the model's files from the command's own folder (open)

**Found by** independent tests of backups and of the operator's tools.

**How it shows.** A backup that is made with a hub's folder lacks the configuration and the tokenizer. The cluster file [had the same fault](backup-takes-a-stale-cluster-file.md).

**Cause.** The command reads those files from its own folder, and hubs need not have them.

**Left to try.** Refuse a folder that lacks the model's files.

**Test.** `test_a_backup_from_a_hubs_own_folder_has_the_models_files` is expected to fail.
