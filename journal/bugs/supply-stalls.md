# Sites wait for samples, or leases move for nothing (open)

**Found by** independent tests of how the run hands out data, and of its limits.

## Fixed

[The rules for holders that can't deliver](../yielding-leases.md) have the attempts and the costs. The tests are in `tests/data/stalls_test.cc`.

| How it showed | Cause | Fix |
|---|---|---|
| A hub that ran for 2 s in every 7 stopped a pass for good | Being heard renewed its lease, and it hands out none of that in its first T | It is silent until it has run for T. The pass now ends 42 s after the fault |
| Leaders that changed every 20 s never took a lease back | Each began the silence anew | Each hub adds up its ballots |
| A site that reached only its hub's head held 1,964 of 4,000 samples | It counted as present | It is away until all of its ranks reach all stripes |
| A newcomer waited 17 s, and then trained a repeat | It waited for a share of the pass that nobody was asked to give back | Only a taker with nothing of later passes waits, and only during a recall. It now waits 1.2 s |
| A stream's region lost its lease in 35 s, with hours left | A site reported a file for each step as its pace | It reports the files that it ends. It still holds a spare for each open file, since all may end at once |
| After three refusals, an endless loop waited 10 s | A false pace of zero held for later passes too | A failing site gets whatever sound ones can spare |
| A paused loop cost 122 ledger entries in 20 s | That zero held only while the pass had no free place | It keeps its places until another is short, and gets no more. Now 8 entries |
| After a first step of 25 s, a region took no work for 21 s. A hung site showed as training for two minutes | `Rounds` stored deadlines from an old or unknown pace | A new pace shortens both |

## Open

The tests that are expected to fail are in `tests/data/stalls_test.cc` and `tests/python/test_known_bugs_of_data.py`. [Uneven Trainers](single-pass-misses-rows.md) have a page of their own.

| How it showed | Cause | Left to try |
|---|---|---|
| In the lab's chaos with a set of 104 samples, 4 of 33 sites had no batch for 1 to 3 s, each after a fault of its own hub | Probably a hub that is back has yet to get a new lease, or holds its old one back for T | Going on outside the pass at once would end the wait, but make repeats. Not tried |
| A cut-off site that has heard that the last pass has no free places waits until the cut heals | Only the run knows whether its work counted, and whether samples have come back | Nothing small. To end the loop could leave the pass unfinished, and to go on would repeat the set for the whole cut |
| A site waits 15 s at a hub that has a leader but gets no lease | A lease is nearly always on its way then | A shorter wait makes repeats whenever a lease is late |
| A site trains on in a file that has been barred | A bar reaches only unused places | End the file on all ranks |
