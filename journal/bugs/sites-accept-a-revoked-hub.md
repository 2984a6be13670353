# Sites accept a revoked hub (open)

**Found by** the project, which had stated it as a limit.

**How it showed.** Whoever has a hub's stolen credential, and can answer at its address, is accepted by the sites after `revoke`, unless they were
given a copy of the list. A hub that is cut off also admits a holder who was revoked meanwhile, and `revoke` then fails and names it. Credentials of
the first release never expire.

**Cause.** Only hubs and the operator swap lists. A site has no file of its own to keep one in, and a new site would have nobody to ask but the thief.

**Fix.** None for sites. Sending them the list would protect only those that were connected, and only until they restart. A hub that was down now asks
the others before it admits a site. One that is cut off can't know, and refusing its sites would break the promise that a cut-off region trains on.

**Test.** `test_a_site_refuses_a_hub_that_was_revoked_while_it_trained_there`, in `tests/cli/test_revocations.py`, is expected to fail.
