# With the hubs stopped, `remove-region` removes a promoted voter (open)

**Found by** an independent test of the operator's tools.

**How it shows.** A region was promoted, all hubs were stopped, and `remove-region` took that region. After a reboot no voter recovered, and `status` said to wait.

**Cause.** Only the ledger knows of a promotion. With no hub to ask, the command goes by the cluster file.

**What is done.** The command warns, and `status` names the removed voter and the way back even without a leader.

| Option | Outcome |
|---|---|
| Refuse if no hub answers | Not built. Under the Helm chart, the operator's folder never reaches a hub |
| `promote` leaves a note in the folder | Not built. There it runs in a pod, whose folder is read-only |
| A starting hub ignores a voter's removal, as a running one does | Left to try. The hub must then read its ledger before it decides whom to admit |

**Test.** `test_a_stopped_run_keeps_a_promoted_voter` is expected to fail.
