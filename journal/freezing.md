# A restore stays restored

**The problem.** Two sites trained at 100 times the rate. The operator drained the run, and restored a version with a loss of 1.9. The members then ended their jobs in the ordinary way, and the loss was between 3.6 and 6.5.

**A wrong guess** was that work from before the restore had got through. None had: sites drop their steps at a restore, hubs refuse older updates, and the leader refuses older deltas.
The sites had trained on *from the restored weights*, still at the wrong rate, and a drained hub takes the work of a site that leaves.

| Option | Result |
|---|---|
| No drain takes a leaving site's work | A planned pause, in which sites save and leave, would lose their last steps |
| Hubs refuse updates while frozen | A hub that is cut off hears of no freeze, and delivers its delta when it returns |
| The leader refuses deltas while frozen | No version gets the work, but the regional model does, and sites would train on from it after `resume` |
| **Both, by a bit in the ledger** | Chosen |

The leader sets the bit in the restore's own manifest, so there is no moment between the two. It also abandons the open cuts that hold a frozen region's delta.
A quarantine lets those two versions through, but an operator who freezes a run wants the model as it is. A hub whose delta is refused gives up its regional model, since no version may come to correct it.

A hub's refusals used to reach the books with its next delta, and a frozen run may never have one. So a frozen hub that has only refusals withdraws an empty delta, by the path that drops stale work.

**Steps made during a freeze count after `resume`.** A site that stays keeps them, as in a plain drain. We weighed three ways to drop them instead, and built none:

- The hub refuses each site's first update after the freeze. It forgets that in a restart, and misses a site that was away. It would also fail the `leave` of a sound site that makes a few steps after `resume`.
- The hub goes on calling sites and refuses everything. The last round before `resume` still gets through, and the sites' logs fill.
- `resume` makes a version, and all work from before it is void. That is exact, but it is a restore, and the operator can repeat the restore before `resume` where it is wanted.

**Result.** In the same trial, the loss is 1.84 after the restore, and 1.84 after both sites have left. Their `leave` fails, and the books list 233 steps as lost.

**Checks.** The simulator freezes every second drain, and requires that no frozen region's delta is applied. Its checker derives the freeze of a restore by itself.
`Drains.NoWorkIsAppliedFromAFreezeUntilItsEnd` has deltas in cuts, on their way and in a hub that hears nothing. `test_freezing.py` has real sites that leave, one of them after all hubs have crashed.
