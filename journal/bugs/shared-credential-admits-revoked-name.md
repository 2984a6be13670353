# The shared credential admitted a revoked name

**Found by** the project, which had stated it as a limit.

**How it showed.** A revoked site that fell back on its region's shared credential trained on. `revoke --site NAME --elsewhere` succeeded for a site
that had only that one, and did nothing.

**Cause.** Only the credential was judged, never the name that the site gave.

**Fix.** A connection with the shared credential goes by the name in its hello. It is refused if that name was ever revoked, and closed when it is.
Its holder can still pick another name, since nothing tells two holders of one key apart. Only `revoke --shared` stops that, and `revoke` says so.

**Test.** `test_the_shared_credential_admits_no_revoked_name`, in `tests/cli/test_revocations.py`.

**What no fix can reach (open).** A sound new site and a revoked one under a new name show the same key and say the same things. `test_a_revoked_holder_of_the_shared_credential_stays_out_under_another_name` is expected to fail.
Revoking the shared credential along with any site would stop every sound site that uses it.

Members are trusted in other ways too, for which nothing was tried. A site can lie about its work. A hub's credential may do all that the operator's may, and taking that away would gain little, since a hub that leads writes the ledger.
Whoever has the authority's key can sign all that the operator can, so a message that replaced the key would be as good from the thief. The way out is a run from a backup without `--credentials-from`.

**Since 0.5.0.** No hub admits a shared credential, so the rule for names is gone, and so is the return under another name.
