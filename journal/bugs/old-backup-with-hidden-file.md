# A sound backup of 0.3.0 was refused as malformed

**Found by** an independent test of upgrades. The fix that gave exports all of a tokenizer's files had caused it.

**How it showed.** The run's first folder had a `._config.json`, as one packed on a Mac does. `init --from-backup` refused every backup of that run.

**Cause.** 0.3.0 took hidden files into backups. The new rule for which files to take also judged which names a stored backup may have.

**Fix.** A backup may also have any name that 0.3.0 allowed. It costs nothing.

**Test.** `Backup.MayHaveAHiddenModelFileButNoneOutsideItsFolder`.
