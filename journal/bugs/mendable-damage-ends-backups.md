# A damaged ledger entry, which was mended at once, ended `backup --every`

**Found by** an independent test of backups.

**How it showed.** A bit had flipped in an old entry of one of three voters. The command's first backup was the first to read that entry, and the command exited for good.

**Cause.** The hub told readers that the failure would last, and the command takes a lasting failure before its first backup for a mistake in the call.

**Fix.** A hub calls no damage to its own disk lasting, since the others repair it.

**Test.** `test_backups_go_on_before_and_after_a_damaged_entry_is_mended`. Such a backup [no longer waits](lost-chapter-stops-the-votes.md) for the repair, so the test would pass without this fix.

**Cost.** If no hub has a good copy, a backup fails only at its timeout.
