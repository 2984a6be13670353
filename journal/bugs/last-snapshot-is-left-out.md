# An export lacked the buffers of the last site to leave

**Found by** `test_a_restarted_hub_that_is_behind_takes_back_none_of_a_sites_counts`, which failed once, and then 10 of 10 times on crowded cores.

**How it showed.** The last site's `leave` succeeded just after its hub's restart, with a receipt of about 0.23. The export had another site's counts.

**Cause.** Both tiers left out the snapshot of work that counted for less than half. But work is as old as its first step, and a delta as its first update, while a snapshot is of the last.
And the rule assumed that a later snapshot would come.

**Options.**

| Option | Why or why not |
|---|---|
| Judge a snapshot by the version that its site held at the seal | A hub that is behind gives its sites old versions, so the last site could still be left out |
| **Every applied update brings its snapshot, at its share** | Chosen. Beside fresh work, old work still has little say. It deletes the rule from both tiers |

**Cost.** If the last site to finish is far behind, the export's statistics describe older weights. Such work is refused at 36 versions, and its snapshot was left out at 10.
One process trained the BatchNorm model of `test_statistics.py` for 2,000 steps, and its last weights got the statistics of an earlier step:

| Steps earlier | 0 | 72, or 9 versions of the main job | 280, or 35 versions | 1,000 | 1,990 |
|---|---|---|---|---|---|
| Loss, seed 1 | 0.4122 | 0.4125 | 0.4132 | 0.445 | 1.70 |
| Seed 2 | 0.4121 | 0.4120 | 0.4138 | 0.425 | 2.95 |

So the cost is under 0.5%, unless the whole run has only some tens of versions. The old rule was a weak guard even then: one more step made the same statistics fresh work.

**Test.** `Training.TheDeltaHasTheBuffersOfWorkHoweverLittleItCounts`. The simulator and the audit now require every applied delta's snapshot.
