# A head with an empty disk handed in a quarantined site's work

**Found by** an independent test of weighing. Nearly 140 steps that the site had made in quarantine were applied.

**Cause.** A head resumes rounds before it has the ledger, which is its only source of quarantines. When the ledger came, it kept its open delta.

**Fix.** A head notes whose work it takes before its grant. If the ledger shuts one of them out, or would have limited it, the head gives up its model and its open delta, and sites hear `refused_stale`.

**Not built.** Waiting for the ledger would stop a cut-off region's rounds. Asking the hub's other machines wouldn't help a hub of one.

**Test.** `test_a_head_with_an_empty_disk_hands_in_no_work_of_a_quarantined_site`.

**Cost.** The region's other sites lose their work since the crash, and their samples are handed out again.
