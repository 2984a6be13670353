# A hub's crash dropped what its codecs held back

**Closed** by [making the residuals mere noise](../residuals.md), which also removed the copies and handovers that this page describes.

**Found by** the lab's replay of matrices, in `chaos --seed 990405`.

**How it showed.** A version applied two deltas, and an owner that had no sites of its own was killed for a second. The model then held the smaller delta 0.17 times.
With one delta at 1.2 bits and all hubs killed, the export was off by 0.73 of that delta's length.

**Cause.** What a region's codec leaves in A, and an owner's in E, was only in the process's memory. At 1.2 bits the two have up to 2.4 times the
energy of a version's work. And beside a delta three times its size, a small one can wait there whole for several versions.

**Fix.** A stripe writes both to its runtime folder, at 4 bits, before the delta or the slice leaves. The next process waits for its grant. The ledger then says which
copies count: the rest of the region's last applied delta, and for each shard what the last chosen step left. They go the way of any residual, to the shard's
owner, unless they are too old for any version. The data folder wasn't used, since a disk that is rolled back would hand in a residual a second time.

**Tests.** `test_what_crashed_hubs_held_back_of_an_applied_delta_arrives_once`, and those of `HandoverTest` that name a crash.

**Cost.** Only below 8 bits: one more pass of the block codec for each delta and slice, and up to 2 bytes a value in the runtime folder, or 4 with [arrears](rest-takes-the-next-share.md). A hub that restarts sends 4 bits a value once.

## A crash while a shard changes its owner

**Found by** reading the fix above. A hub that restarts owns no shards at first, so each crash is followed by such a change.

**How it showed.** Two regions each made one update, at 1.2 bits. The third hub was killed, restarted on a thin link, and killed again 6 s later.
The export was off by 0.06 and 0.16 of the updates' length, where it is 0.015 without the second kill. It is now 0.015 and 0.016.

**Cause.** The sender removed its copy before it sent the residual. The heir answered before it had made its own. And a restarted heir couldn't tell whether its last process had had a residual, so it asked for none.

**Fix.** The sender keeps a copy under the handover's id until the heir answers, and its next process asks after it. The heir answers once it has a copy, and keeps a note of the id until the residual is too old to count.
It says that one is missing only if its notes go back to before that residual's version. They don't after a reboot, or if the ledger shows an incarnation that this machine didn't see.

**Tests.** `HandoverTest.AResidualOutlasts*` for the loss. `*CountsOnce` and `*AsksForNothing*` show that none arrives twice.

**Cost.** One more write of each residual that moves, and a small file for each arrival. The runtime folder has three new kinds of label, and a question about a residual has one more field.

## What was left open

A reboot or a spare's takeover drops the copies, also those on their way to or from that hub. A restore goes back to a version's own bytes, which lack
what later versions carried for it.

**A delta can also count for more.** What is held back may point against the last delta, since the codec raises its levels. On two starved cores, `chaos --seed 2` once held
a region's last delta before a reboot 0.40 times, where the ledger gave 0.23. In two of eight more runs it was 1.5 times its factor, within the replay's allowance for chance. Both were short deltas after a
long one. That this is the dropped rest is inferred: only that delta is off, and the first record was lost. The replay is right to report it, and was not widened.

**No codec can mend a lost machine.** At b bits a value, any code misses at least 2^(-2b) of a Gaussian delta's squares: 0.19 at 1.2 bits. That part is in nothing that has left the machine. So it takes a second
copy on another machine, at 4 bits a value beside the 1.2 of the delta itself. A restore would take such copies for every version that can be restored. A copy on the hub's spare, over the network
inside the region, would cover takeovers. That was not built.

**The data folder was tried for reboots**, with an fsync for each copy and each removal. The test below then passes. But a disk that is rolled back, which P1 allows, hands in what a version has
already taken in: the model was off by the whole residual, where today it is exact. To tell such a disk, the ledger would have to record each shard's owner and each handover.
It also writes over three times the bytes of the steps. With 10M values in three regions, the period rose from 0.8 s to 1.4 s, in one run each on a busy machine. It was not kept.

We also tried to leave none of a delta in the residual, which would then be mere noise. These are 16 versions of Gaussian deltas at 1.2 bits, with shares of 0.9 and 0.1.

| The owner's codec | Held back of the small delta | Three versions later | The residuals' energy, over a version's |
|---|---|---|---|
| As it is | 0.83 | 0.65 | 0.99 |
| With a dither of half the sum's size | 0.30 | 0.35 | 1.95 |
| With a dither of its whole size | -0.05 | 0.02 | 3.41 |
| At 2.4 bits | 0.38 | 0.06 | 0.79 |

The dither that works also raises that energy for eight equal regions, from 2.3 to 4.0 in every version, to mend a rare fault. Twice the bits in each slice mend only half of it. Neither was kept.

**Tests.** Now `test_a_reboot_takes_nothing_of_an_applied_delta`, and the simulator's `StepChecker`.
