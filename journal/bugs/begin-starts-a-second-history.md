# A mistaken `headwater begin` started a second history

**Found by** [the outside check of the operator's commands](../outside-checks.md#the-check-of-the-operators-commands), before any release had the command.

**How it showed.** A run began with the voters r0, r1 and r2, which were then changed to r2, r3 and r4. While r3 and r4 were down, the other three came up with empty disks.
So only one voter had lost its disk. `begin` succeeded. When r3 and r4 returned, one leader was at version 39 and another at version 0.
No hub stopped, since each history had a majority of its own voters, and every `/readyz` was 200.

**Cause.** `begin` needed an answer from every replica. Empty disks take the replicas from the cluster file, which says only who voted at first.

**Fix.** `begin` needs an answer from every region that isn't removed. The cost is that a new run can't begin this way while a region without a vote is down.
The hubs' own check still covers only the file's replicas, since only replicas answer a recovery.

**Test.** `tests/cli/test_begin.py`.
