# Revoked credentials worked again after `restripe`

**Found by** two independent tests, of stored data and of the operator's tools.

**How it showed.** After a change of stripes by the manual, a revoked site trained and exported, and a revoked operator drained the run.

**Cause.** A hub's list lived only in its data folder, and all hubs get new ones at once, so no peer had it either. A shared folder, as in
the tests, hid that.

**Fix.** `restripe` joins the old disks' lists into each new disk, with the record of removed regions.

**Test.** `test_a_drained_run_goes_on_with_other_stripes`.
