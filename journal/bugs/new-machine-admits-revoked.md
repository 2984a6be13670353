# A replaced machine admitted holders whose revocation every machine had confirmed

**Found by** an independent test of the operator's tools.

**How it showed.** A region's machine was replaced while another region hung. A revoked reader exported the model from it, a revoked site trained there, and a revoked operator drained it.

**Cause.** A new machine has no list. It asked the others one at a time, and opened after 2 s even if the first had not answered. The operator was never held.

**Fix.** It asks all regions side by side. A machine with a new disk and no copy of the list admits no site or reader until another has answered, and passes its empty list to nobody. The operator waits for the start's 2 s too.

**Test.** `test_a_new_machine_admits_nobody_until_another_has_given_it_the_list`, and `TrustTest.SitesAndTheOperatorWaitWhileTheyAreHeldAndRevocationsDoNot`.

**What stays.** After those 2 s a machine that has heard nobody shows its `status` to any operator. If it is restarted before it has heard anybody, it only waits the 2 s.

**Cost.** Commands wait up to 2 s for a hub that has just started.
