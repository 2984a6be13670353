# `restripe` refused a hub that had stopped before the drain

**Found by** an independent test of the operator's commands, as a lead.

**How it showed.** A hub that was stopped cleanly while the others went on was refused in 1 of 14 tries, though the manual allowed it. For a disk that had yet to fetch the run, the command advised starting a new run.

**Cause.** Such a hub may have an open vote, or a ledger that is ahead of its bytes. From its disks alone, those bytes may be ones that the run needs, and no new disk can hold a step.

**Fix.** Another hub's new ledger in `--out` settles it, if it begins with this hub's and goes far enough. The open entry is taken from there, and the hub fetches a version that it lacks. The refusals name both ways on.

**Test.** `test_a_hub_that_stopped_in_the_midst_of_a_version_is_restriped_after_another`, and `test_a_disk_that_has_yet_to_fetch_the_run_is_not_called_a_run_without_versions`.

**Cost.** None.
