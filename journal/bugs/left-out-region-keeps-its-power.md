# A region that a new run left out kept its power there

**Found by** an independent test of backups.

**How it showed.** A run went on from a backup with `--credentials-from`, without the region west. West's site exported the new model, and west's hub credential restored version 1.
`revoke` and `remove-region` both failed, since the cluster file had no west. In the other direction, the hub credential of a branch's new region drained the main run.

**Cause.** Hubs kept a list of removed regions, and let in every other that the authority had signed for. That was the same as a list of members only while an authority had one run.

**Fix.** A hub admits only the regions of its cluster file. `revoke` takes a region that the file lacks, if the folder has that holder's credential or with `--elsewhere`,
because `add-region` with the old name makes the old credentials good again.

**Not chosen.** Writing each left-out region into the new file as removed cures one direction only, and takes the name from a data center that comes back.

**Test.** In `tests/cli/test_other_runs.py`, `test_a_credential_of_the_old_run_works_unless_revoked_or_left_out` draws regions and revocations, and offers every credential to the new run.
Two more tests there cover the branch and `revoke`.

**Cost.** A region that was just added can ask nothing of a hub until that hub has the new file.
