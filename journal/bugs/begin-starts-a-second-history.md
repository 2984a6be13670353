# A mistaken `headwater begin` started a second history

**Found by** [the outside check of the operator's commands](../outside-checks.md#the-check-of-the-operators-commands), before any release had the command.

**How it showed.** A run began with the voters r0, r1 and r2, which were then changed to r2, r3 and r4. While r3 and r4 were down, the other three came up with empty disks.
So only one voter had lost its disk. `begin` succeeded. When r3 and r4 returned, one leader was at version 39 and another at version 0.
No hub stopped, since each history had a majority of its own voters, and every `/readyz` was 200.

**Cause.** `begin` needed an answer from every replica. Empty disks take the replicas from the cluster file, which says only who voted at first.

**Fix.** `begin` needs an answer from every region that isn't removed. The cost is that a new run can't begin this way while a region without a vote is down.

**The same root in the hubs.** Only the file's replicas were asked at a first start. So two former voters that were formatted by mistake could vote as soon as they heard each other,
even beside present voters that answered. They could also copy the first batch of the run's entries, and go on from there. We found both by reading the code, and Spin shows the first.

The command's own survey had a hole too. A hub answers `status` before it has read its disk, and shows an empty ledger until then. That lasts a moment at each start, and has no limit while the hub waits for a machine.
With the run's only holder waiting for its second stripe, `begin` told the empty voters to begin and reported success.

**A second fix** is the [roll call](../../docs/internals/agreement.md#the-first-start). A hub that still loads gives no answer, so `begin` waits for it.

| Option for formatted disks | |
|---|---|
| Wait for every region but one, without a limit | It is safe while two hubs hold the run. But a new run could no longer start with a majority of its voters, as it can in 0.2.0 |
| When two histories meet, the one with fewer changes of voters stops | It comes after work was acknowledged. One forgotten hub of a trial would also stop the real run |
| Wait 6 s, but only while two regions are silent | Two formatted voters of three voted as soon as they heard each other, however near the third one's answer was |
| Wait 6 s for any silent region | A bare majority of three then starts later than two tests allow, which give it 3 and 5 s |
| **Wait 2 s for one silent region, and 6 s for more** | It leaves the case in which no hub of the run answers in time. A wait of 10 s made a bare majority start later than its test allows |

The wait outlasts every replica's turn to campaign, so at first they all campaigned at once. A new run's turns now count from the end of the wait.

No rule can close the case that is left and still let a majority start alone: the formatted hubs have the same disks, and get the same messages, as those of a new run.

**A false success.** With the roll call, a mistaken `begin` still printed "has begun, and sites may join" in 6 of 140 runs of its test. Nothing forked.
Our first guess was that the command counted a word as given before any hub had taken it. That was a bug too, but the figures are from after its fix.
A trace of three failures showed the same state each time. The holder had just started, so the survey passed. North had then heard of its own earlier epoch, but had no entry and no answer from the holder yet.
A hub with an earlier epoch answered "the run is new" before it looked at its roll call, so that a `begin` that was cut short could be repeated. That answer also ended the new disk's doubt about who is revoked.
Now only a hub that already votes skips the roll call, and a hub keeps calling the roll until it has an entry. The test then passed 140 of 140 runs.

**A third fix** gave up starting with a majority. A formatted replica now [waits for every hub, with no limit](../roll-call.md). That leaves only [a run that spares alone hold](begin-overwrites-the-last-copy.md). The cost is that a new run can't begin while any hub is down.

**Tests.** `tests/cli/test_begin.py`, those of `Beginning`, and `spec/beginning.pml`. `test_a_formatted_majority_that_hears_no_other_hub_begins_no_second_history` was expected to fail until the third fix.
