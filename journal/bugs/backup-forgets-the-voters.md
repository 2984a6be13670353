# A backup named the run's first voters

**Found by** an independent test of the operator's tools.

**How it showed.** After a voter was replaced, `init --from-backup` gave the demoted region its vote back with no note. Its only note was about the promoted region, and led back to the old voters.

**Cause.** A cluster file's `replica` names the voters that the run began with, and `init` compared those.

**Fix.** A backup's copy of the cluster file has the ledger's voters as its replicas.

**Test.** `test_a_backup_names_the_voters_of_its_day`.

**Cost.** None.
