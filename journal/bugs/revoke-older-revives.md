# `revoke --older` brought a void credential back

**Found by** reading the code, after an earlier fix had left it as a suspicion.

**How it showed.** Two copies of the run's folder each renewed a site's credential. `revoke --older` in the first voided the second's. The same command in the second
made that one valid again, and voided the one in use.

**Cause.** A revocation spares the credential of its very moment, and the latest moment wins. The command took the moment of the folder's credential, void or not.

**Fix.** It fetches the hubs' list first, and refuses to spare a void credential.

**Test.** `test_revoking_the_older_credentials_brings_no_void_one_back`.

**Limit.** A folder that reaches no hub goes by its own list.
