# `status` said to start a site when no hub had the first weights

**Found by** an independent test of deployment.

**How it showed.** The hubs lacked the backup or the first weights that the cluster file named. Only their logs said so.

**Cause.** `status` had one advice for a run without a version, and left out the hubs' own reasons.

**Fix.** It gives a hub's reason, if that names what version 0 must be.

**Test.** `test_status_names_the_backup_that_no_hub_has`.
