# An old copy of the folder gave a new run its own revoked credentials

**Found by** an independent test of the operator's tools, as a lead.

**How it showed.** The operator's or a hub's credential was renewed, and the older one revoked. `init --from-backup --credentials-from` then took the older one from a safe copy of the folder, and the revocation from the backup. Nobody got in who shouldn't, but the new run shut out its own operator or hub, and `init` said nothing.

**Fix.** `init` issues those anew, and says so.

**Test.** `test_an_old_copy_of_the_folder_gives_a_run_no_revoked_credential_of_its_own`.

**Cost.** None.
