# A stray file among the credentials stopped commands

**Found by** an independent test of the operator's commands, from the code.

**How it showed.** An archive made on a Mac brings files such as `._hub-oslo.pem`. `headwater credentials` failed on them, and so did the service's reload. A reader with an expired credential beside a good one could be given the expired one.

**Cause.** Every `*.pem` was taken for a credential, and the choice among them went only by role and region.

**Fix.** Hidden files are left out, since no holder's name begins with a dot. A credential that hasn't expired goes first.
Any other file that is no credential gets a warning, and fails `credentials` only where a holder's belongs. The rest are still listed.

**Test.** `test_a_folder_is_used_despite_an_expired_credential_and_an_archivers_hidden_file`, and `test_credentials_fails_on_an_unreadable_file_only_in_a_holders_place`.

**Cost.** None.
