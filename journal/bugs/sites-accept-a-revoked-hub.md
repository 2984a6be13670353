# Sites accepted a revoked hub, and a cut-off hub admits a revoked site (open)

**Found by** the project, which had stated it as a limit.

**How it showed.** Whoever had a hub's stolen credential, and could answer at its address, was accepted by the sites after `revoke`, unless they were
given a copy of the list.

**Cause.** Only hubs and the operator swapped lists.

**Fix.** A hub sends the signed lines about hubs on every connection of a site or a reader, at its start and when they change. The site appends them to a file beside
its credential, named for the run's authority so that the next run's credential ignores it. `issue` also puts them at the end of the credential, for a site that meets the thief first.

**What failed.** An independent try to break it found that a plain `revoke --hub` never reached that hub, since the command and the other hubs refused to talk to it. So its sites,
the only ones at risk, never heard. A revoked hub is now handed the list, though its word confirms nothing. It also read that thousands of ranks, each appending the whole list,
would outgrow the file's limit, so a rank now adds only the lines that the file lacks.

**Test.** `test_a_site_refuses_a_revoked_hub` and `test_a_revoked_hub_tells_its_sites_until_it_has_a_new_credential`.

**What no fix can reach.** A site that has heard from neither its hub nor the operator since can't know. Nor can a hub that is cut off, which admits a holder who was revoked
meanwhile; refusing its sites would break the promise that a cut-off region trains on. `revoke` fails and names that hub.
Take two runs with the same cut, in one of which the operator revokes a site. The hub receives the same bytes in both, so it either admits the site in both, or stops a sound region in the other.
`test_a_hub_that_is_cut_off_admits_no_holder_who_was_revoked_meanwhile` shows this, and is expected to fail.

**Cost.** A site leaves its own hub while that has only a revoked credential, and trains alone until it has a new one.

Release 0.3.0 called this [a contract](../contracts.md), and had deleted the test. [Credentials without an end](credentials-without-an-end.md) are now refused.
