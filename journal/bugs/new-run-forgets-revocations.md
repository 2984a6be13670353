# A revoked site trained in a run from a backup

**Found by** an independent test of the chart.

**How it showed.** A site was revoked, and the run went on from a backup under the chart. The operator put `revoked` into the Secret. The site joined, and its tokens were applied.

**Cause.** The chart took only the hub's credential from the Secret, and `begin` then declared the empty list whole. But the chart was only one way to lose the list.
It reached new hubs by a separate step of the operator's, and it came from the old folder, of which the only copy after a disaster may be from the run's first day.

**Fix.** A backup holds its hub's list. `init --credentials-from` merges that with the folder's, and writes the signed lines into the cluster file, without which no hub starts.
A line that fails its signature stops the hub. The chart also projects an optional `revoked`, for a run that is started over.

**Not chosen.** Having `begin` hand its list over does nothing for `format`, or for a `begin` inside a pod. A digest of the list in the cluster file would only have turned the mistake into a wait.

**Test.** `test_a_credential_of_the_old_run_works_unless_revoked_or_left_out` starts from a folder that knows of no revocation, and gives hubs no list. It failed with the cluster file's key alone, until backups held the list too.

**Cost.** A cluster file has room for about 6,000 lines, and `init` refuses to take over more. Any member can now read the list, since any may make a backup.

**What no fix can reach.** A backup of 0.3.0 and an old copy of the folder are the same bytes whether or not anyone was revoked in between. `init` says so when a backup lists no revocations.
