# A spare admitted a site whose revocation was confirmed

**Found by** an independent test of the operator's tools.

**How it showed.** `revoke` said "in force" for every hub, the head died, and the site's work entered versions through the spare. The spare had the
list only after 30 s.

**Cause.** A spare listened on no `site_address`, and `revoke` was content with as many machines as there are stripes. The spare asked one address
every 20 s, from a list that was fixed at its start, and waited as long after each that failed.

**Fix.** A spare takes revocations on its `site_address`, and tells all other callers to go elsewhere. `revoke` needs every machine. Machines take
their addresses from the cluster file in force, go on at once after a failure, and hold sites at their start until they have asked, for up to 2 s. The
cost: `revoke` fails while a spare is down.

**Test.** `test_a_spare_has_every_revocation_that_was_confirmed` and `test_a_hub_that_was_down_gets_the_revocations_when_it_returns`, in
`tests/cli/test_revocations.py`.
The second passed before too, by a race. `TrustTest.SitesWaitWhileTheyAreHeldAndTheOperatorDoesNot` shows the hold.

A machine that has failed to reach the other regions asks again as soon as one connects, and doesn't wait out its 20 s.
