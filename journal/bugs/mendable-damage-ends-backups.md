# A damaged ledger entry, which was mended at once, ended `backup --every`

**Found by** an independent test of backups.

**How it showed.** A bit had flipped in an old entry of one of three voters. The command's first backup was the first to read that entry, and the command exited for good.

**Cause.** The hub told readers that the failure would last, and the command takes a lasting failure before its first backup for a mistake in the call.

**Fix.** A hub calls no damage to its own disk lasting, since the others repair it.

**Test.** `test_a_backup_waits_until_a_damaged_entry_is_mended`.

**Cost.** If no hub has a good copy, a backup fails only at its timeout.

**Still open.** `members` and `ledger` ask one hub once, so they still fail on such an entry. That is [a cause of its own](commands-take-one-hubs-view.md).
