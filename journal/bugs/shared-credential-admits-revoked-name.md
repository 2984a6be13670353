# The shared credential admitted a revoked name

**Found by** the project, which had stated it as a limit.

**How it showed.** A revoked site that fell back on its region's shared credential trained on. `revoke --site NAME --elsewhere` succeeded for a site
that had only that one, and did nothing.

**Cause.** Only the credential was judged, never the name that the site gave.

**Fix.** A connection with the shared credential goes by the name in its hello. It is refused if that name was ever revoked, and closed when it is.
Its holder can still pick another name, since nothing tells two holders of one key apart. Only `revoke --shared` stops that, and `revoke` says so.

**Test.** `test_the_shared_credential_admits_no_revoked_name`, in `tests/cli/test_revocations.py`.
