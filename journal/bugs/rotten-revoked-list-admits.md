# One flipped bit let a revoked site back in

**Found by** an independent test of what the commands report.

**How it showed.** In a run of one hub, 139 updates of the site were applied in 8 s. `verify` passed, and `status` had no note.

**Cause.** The list had one copy, a bad line was skipped with a warning, and nothing else read the file. `verify` has no key with which to check a
signature.

**Fix.** The file ends in a checksum, which `verify` checks, and the second copy in `DIR/formatted` mends it at the start. If neither is sound the
list is in doubt: it is neither saved nor passed on, no site is admitted, and `status` says why. Another hub's list or `headwater revoke DIR` ends the
doubt. A running hub goes by its memory, and doesn't read the files again.

**Test.** `test_a_damaged_list_is_mended_and_admits_nobody_meanwhile` in `tests/cli/test_revocations.py`, and
`TrustTest.AListInDoubtAdmitsNoSiteAndIsPassedToNoHubUntilTheOperatorMendsIt`.
