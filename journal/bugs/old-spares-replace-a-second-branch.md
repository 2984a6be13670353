# Old spares turned a second run from a backup into the first

**Found by** an independent test of earlier leads.

**How it showed.** Two runs began from one backup, in turn, on the same machines. The operator cleared the disks that `format` refused, and forgot the spares.
The second run's site joined with the first run's weights, at step 120 in place of 20, and its `leave` succeeded.

**Cause.** A disk knew its run by the authority, the backup and the count of formats, and all three were equal. The spares' recorded claims outranked those of the new heads.

**Fix.** [Each run from a backup has an id](../run-ids.md), which is part of every disk's origin and of the greetings between machines.

**What failed.** The test offers each disk of the first run to the second, and one was still taken: that of a spare which had only kept copies.
It had never recorded a claim, so nothing on it named the run, and it would have lent those copies by name and then deleted them. A spare now writes its record when it begins a copy.
It doesn't do so earlier, since a disk with a record passes for one that has been told who is revoked.

Once a first start waited for every machine, a spare that exited at once held the new run up. A disk that is provably another run's has nothing of this one,
so such a spare now says that for up to 10 times `takeover_s`, and exits when the run has begun. Setting the disk aside by itself would have let one wrong cluster file take a live stripe away.

**Test.** `test_a_second_run_from_one_backup_refuses_every_disk_of_the_first` and `test_a_machine_with_the_file_of_another_start_takes_no_part`.

**Cost.** None. A cluster file without an id keeps its disks' origin.
