# A machine with an empty disk was ready at once

**Found by** an independent test of the chart.

**How it showed.** The volumes of stripe 1 were replaced in five regions in turn, each after the last pod was ready. That took 4 s a pod, where a fetch took 35. After the fifth, no hub had the model.

**Cause.** A worker was ready if it heard a head. The head's own answer went by the version in memory, with two versions of slack, and not by the disks.

**Fix.** One predicate, [that the hub is stocked](../nothing-owed.md), which the head passes to the workers of its shift. No machine with a stripe is ready without it.

**Test.** `test_a_machine_with_a_new_disk_is_ready_only_once_that_has_the_run` kills every process at the first 200, and replays the disks.
`headwater-sim --kind life` requires at each tick that a ready machine stores its stripe.

**Cost.** Workers are no longer ready before the run has begun, or before their hub has found a leader. A spare is still ready without its copy, since no promise counts on copies.
