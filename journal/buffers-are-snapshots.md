# A buffer is a snapshot

## The problem

Release 0.2.0 treated each buffer value as a register that many sites write, over a path that may lose or refuse any update. So a site had to guess who wrote what,
and send lost writes again without erasing later ones. Each fix bred the next: a [resent write erased a newer one](bugs/resent-write-erases-newer.md), and
[stale statistics overwrote the run's](bugs/stale-statistics-overwrite-the-run.md). Two bugs were still open: [a reset forgot writes](bugs/reset-forgets-earlier-writes.md),
and [a wide value was averaged to fp32's precision](bugs/float64-buffer-leaves-its-values.md).

## The options

| Option | Why or why not |
|---|---|
| Mend the two bugs | The first needs more state in the code that bred the others. The second needs values aligned to shards, which is a new layout |
| One site's snapshot for every type, as in DDP | The simplest, and not measured. An export would get the statistics of one site's data, even while all sites train |
| **A site keeps its own. A version has the mean of fp32 and narrower snapshots, and one site's for other types** | Chosen |

Nothing is sent again, since the next snapshot replaces a lost one. The site's record of its writes, the firm and doubted writes, updates with no steps,
the prediction of buffers and the wrapper's rebasing are deleted. Nothing stored changed: a step still holds new values, and 0 for none.

A float64 is one site's and no mean. It is three floats, which may lie on different machines, and only a choice can be made alike on all of them.

## Real training

Four sites in two regions train for 400 steps of 256 examples under the default rule, with Adam and a rate that falls to zero. The data are eight overlapping classes.
"Alone" is one process with batches of 1,024. `tests/python/pytorch/test_statistics.py` has the models.

| | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| Two BatchNorm layers: the export's loss | 0.4198 | 0.4204 | 0.4196 |
| The same weights with the test data's own statistics | 0.4198 | 0.4195 | 0.4196 |
| The same weights with the first statistics | 1.78 | 1.33 | 1.56 |
| Alone | 0.4236 | 0.4225 | 0.4231 |
| A router of 16 experts: the busiest one's load in the export, over the mean | 1.10 | 1.12 | 1.13 |
| The same weights with no bias | 1.83 | 2.03 | 1.71 |
| Alone | 1.13 | 1.14 | 1.12 |

All sites had the same kind of data. Sites with different data, and codebooks that are running means, were not tried.

## What the plain design missed

- **Constants that are huge or infinite.** Every update now carries masks of -3e38 and minima that are still infinite, and the hub would refuse each one.
  A snapshot leaves out such a value while the loop has not changed it.
- **Old snapshots.** The design left out those over S versions old. On a busy machine with a small S, all work may be that old, and the export would keep its
  first statistics with no warning. We then left out only those whose work counts for less than half, and that [had the same fault](bugs/last-snapshot-is-left-out.md). Now none is left out.
- **A region's snapshot is its last round's.** A mean over the delta's rounds would not be a lone site's last values, and each site's newest would take a copy for each site.
- **The opt-in changed the run's layout.** A boolean that was named in `buffers` became an int64, so the advice in the new error got the site refused. It now keeps its type.

## What is refused

Only a boolean buffer of several values shows by its type that it is a mask, which other sites would need. A change to one raises unless it is named in `buffers`.
Integers were not refused, since counts of experts' tokens and quantization's zero points are sound statistics that look just like tables.

## Costs

- Sites can no longer share a table that they fill while they train.
- When sites finish one by one, the export has the last one's statistics.
- Without `--lossless`, the audit sees only the last round of each delta. It used to see whether each step was in a version.
