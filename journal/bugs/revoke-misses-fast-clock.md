# `revoke` missed a credential that was issued on a fast clock

**Found by** an independent test of what the commands report.

**How it showed.** A credential came from a second copy of the run's folder, on a machine that was ten minutes fast. `revoke --elsewhere` succeeded,
and the site trained on.

**Cause.** A revocation voided what was dated before it, and the two dates came from different clocks.

**Fix.** A credential now names the holder's newest revocation that its issuer knew of. Any later one voids it, whatever its date. If the hubs hold a
later-dated revocation than the one that it has just signed, `revoke` signs again past that. Asking the hubs for the newest date that they had
admitted would have missed a site that wasn't connected yet, and refusing dates in the future only delays it.

The cost: a folder that lacks a revocation issues void credentials for that holder, and the refusal says how to fetch it. Credentials of earlier
releases still go by their date alone.

**Test.** `TrustTest.ARevocationVoidsWhatWasIssuedWithoutKnowingOfItWhateverItsDate`, and
`test_only_a_folder_that_knows_of_a_revocation_issues_past_it` in `tests/cli/test_revocations.py`.
