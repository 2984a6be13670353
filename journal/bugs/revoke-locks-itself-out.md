# `revoke` was refused for hours after a renewal by a fast clock

**Found by** an independent test of the operator's tools.

**How it showed.** The operator's credential was renewed with a clock that was two hours fast. After `revoke --operator --older`, no hub took any revocation, and a revoked site trained on.

**Cause.** `revoke` signs a credential for itself, dated now, which that revocation voided.

**Fix.** That credential, which never leaves the process, has the latest date there is.

**Test.** `test_revoke_works_after_the_operators_credential_was_revoked_by_a_fast_clock`.

**Cost.** None.
