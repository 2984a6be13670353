# A backup takes what it knows of the run from the command's own folder (open)

**Found by** independent tests of backups and of the operator's tools.

**How it shows.** A backup that is made with a hub's folder lacks the configuration and the tokenizer. With a cluster file from before `add-region`, the new run credits a region named "3".
With a file from before a change of `outer_rate`, the new run silently has the old rule.

**Cause.** `AddFiles` and `Statement::Bequeath` read that folder, and compare nothing with the hub.

**Left to try.** Refuse a folder whose file differs from the hub's, or that lacks the model's files.

**Test.** `test_a_backup_from_a_hubs_own_folder_has_the_models_files` is expected to fail.
