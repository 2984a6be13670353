# `status` offered `vouch` for a disk that a spare had replaced

**Found by** an independent test of the operator's tools.

**How it showed.** After a stop, the former heads started before the spares that had replaced them, and took stripe 0 back with their old disks. `status` asked only whether the disk was a backup. With that word, a run of two
replicas went from version 87 back to 48.

**Cause.** The hub's text lacked the manual's second condition, and `vouch` ignored that the machine had only just taken the stripe.

**Fix.** A machine that has not served stripe 0 since it took it takes no word while another machine of its region is unheard. Once all are heard, the newer disk has the stripe. `status` names both conditions.

**Test.** `test_a_disk_that_a_spare_replaced_takes_no_word_while_that_spare_is_down`.

**Cost.** If the other machine is lost, one must be started in its place, or its table removed from the cluster file, before `vouch`. A head that died and never learned of its spare still depends on the operator's word.
