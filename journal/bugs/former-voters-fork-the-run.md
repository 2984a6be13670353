# Two old disks among five voters undid acknowledged versions

**Found by** the Spin model of changes of voters, and written down as a limit. An independent test of the core then showed it on real hubs.

**How it showed.** A run grew from the voters a, b and c to five while c was down. Then a and b got earlier snapshots back, and the three couldn't reach the others for 10 s.
They made a second history without a confirmed pin. When the cut ended, the two sound hubs exited, and advised moving their disks away.

**Cause.** A recovery asked only the voters that its own ledger names, and allowed for one old disk among three.

**Fix.** A recovery that intact voters can't finish alone [hears every region](../roll-call.md), and adopts the longest ledger and the highest vote of all answers.

**Tests.** Those of `RollCall`, `spec.demotion_fails_with_NO_ROLL_CALL`, and the simulator with `--voters`.

**Cost.** After several reboots at once, a dead region holds up the run until it is removed, or disks are vouched for. Such a recovery also takes one more round trip.

**What is left.** Hubs whose cluster files are as old as their disks [can't ask the regions that were added since](../roll-call.md#what-no-roll-call-can-mend).
