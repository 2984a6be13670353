# A hub that had lost its revocations obeyed a revoked operator

**Found by** an independent test of the operator's tools, from the code.

**How it showed.** With both copies of the list gone, a revoked operator drained the run. It could also have ended the hub's doubt with an empty list.

**Cause.** Operators and hubs passed the doubt, since someone must see the cause and mend it.

**Fix.** Until the list is whole, and during a start's wait, a hub answers only `status`. Only the credential that `revoke` makes from the authority ends the doubt.

**Test.** `test_a_revoked_operator_can_only_look_at_a_hub_that_has_lost_its_lists`, and `TrustTest.AListInDoubtAdmitsNoSiteAndIsPassedToNoHubUntilTheOperatorMendsIt`.

**What stays.** Such a hub links with any hub that it doesn't know to be revoked, until another has given it that line.

**Cost.** An earlier release's `revoke` can't mend a list.
