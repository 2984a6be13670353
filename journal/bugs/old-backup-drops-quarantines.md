# A run from a backup of 0.3.0 had no quarantines, and nothing said so

**Found by** an independent test of the operator's tools.

**How it showed.** A site that was quarantined under 0.3.0 trained in the new run. The manual said that quarantines carry over. And `init` warned of missing revocations for each new backup of a run that had revoked nobody.

**Cause.** Such a backup records neither, so no fix can bring them back. `init` took an empty list for an old backup.

**What is done.** `init` knows an old backup by its record, and names both gaps for those alone. So do the manual and the changelog.

**Test.** `test_a_backup_of_0_3_0_keeps_out_whoever_was_revoked_since_the_folder_was_copied` checks the notes, and is expected to fail for the revoked holder.

**Since 0.5.0.** `init` refuses `--credentials-from` for such a backup, so nobody enters the new run until the operator has issued them a credential. The test is `test_no_credential_is_carried_over_a_backup_of_release_0_3`.
