# With the hubs stopped, `remove-region` removed a promoted voter

**Found by** an independent test of the operator's tools.

**How it showed.** A region was promoted, all hubs were stopped, and `remove-region` took that region. After a reboot no voter recovered, and `status` said to wait.
In the same state, the command refused to remove a region that had been demoted.

**Cause.** Only the ledger knows who votes. With no hub to ask, the command went by the cluster file.

**Fix.** The command refuses unless a majority answers. The operator's folder is the same with and without a promotion, so it can't tell.
Under the Helm chart that folder may never reach a hub, so `--has-no-vote` takes the operator's word. It counts only while no hub answers, and also for one of the file's first voters, which may have been demoted.
After a wrong word, `status` names the removed voter and the way back, even without a leader.

| Option | Outcome |
|---|---|
| A warning | The first try. The file was written all the same |
| `promote` leaves a note in the folder | Not built. Under the chart it runs in a pod, whose folder is read-only |
| The command reads the hubs' disks | Not built. They are on other machines, and one stopped disk may be behind |
| A starting hub ignores a voter's removal, as a running one does | Not built. The hub would have to read its ledger before it decides whom to admit |

**Test.** `test_a_stopped_run_keeps_a_promoted_voter_unless_the_operator_insists`, which was expected to fail.

**Cost.** A script that removes a region with no hub in reach needs the option. Two tests did, and now pass it.
