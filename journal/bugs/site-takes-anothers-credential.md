# A running site took another site's credential, and ended at its next dial

**Found by** an independent test of the operator's tools.

**How it showed.** One site's file was copied over another's. At the hub's next restart, that site was refused, though its own credential was valid.

**Cause.** A renewal was compared by authority, role and region, and not by name.

**Fix.** A site ignores a file in another name than it goes by. Any holder also ignores a file that is revoked or expired while its own is good, which a hub used to take. `credentials` on a hub's machine now reads that machine's list.

**Test.** `test_a_running_site_takes_no_other_sites_credential_for_its_own`, and `test_a_hub_keeps_its_credential_when_a_revoked_one_is_put_back`.

**Cost.** None.
