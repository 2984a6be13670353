# Long work was added to another model than its own (the rule's nature)

**Found by** tracing [what was left of the spikes](spike-after-outage.md), with a small network under Adam whose loss halves in 100 steps. Without a fault it rises at most 1.1 times.

**How it showed.** After one hub was killed for 80 to 260 steps, its sites' loss rose 3 to 22 times for about five steps.

**Cause.** Long work leads from the model that it began on, and it mends that model's own errors. Added to any other, it misses.

- A hub whose process restarts had its version within 10 ms, before a site could dial. So it hardly ever resumed from a site's model, as P6 says it does. If it did, its first adoption replaced that model.
- A region followed each version with 0.7 of its long work on top, whether or not the version had the same progress.
- The version that ends an outage is the last prediction plus the regions' work. But they began from R, which trails the prediction. Regions jumped to that version.

**The attempt** is commit 83ed04b, which was undone. One rule, as for sites: whoever has such work keeps its model until a version holds the work, and then moves by the usual pull. It needs no limit in seconds, since a false alarm only delays a pull.
A restarted hub waits 0.8 s for its sites, and what they did without it shares one site's weight, however short that was.

The largest rise at the sites of the affected regions, through real hubs on a busy machine, in one to three runs each:

| Fault | Without it | With it |
|---|---|---|
| One hub is killed for 1.2, 2.2 or 4 s | 22, 3 to 10, 22 | 1.3 to 1.9, 1.2 to 1.4, 1.2 to 1.6 |
| All links are cut for 2.5 s | 3.4 to 4.5 | 1.5 to 1.9 |
| One region is cut off for 2.5 s | 2.4 | 2.4 to 2.9 |
| Two cuts of 5 s, and one region misses the heal between them | 27 | 8 to 13 |
| All hubs are killed for 1.2 s | 8 to 18 | 12 |

The example's GPT in three regions, for 500 steps, with one hub and later two killed for 70 steps, ended at 2.247, 2.245 and 2.287 without it, and at 2.249, 2.240 and 2.295 with it. It showed no spike either way.

**A variant.** Keeping the sites' model when all hubs had been down cut that rise to 5 to 10 times. But the sites then mended the version's error only after it was made, and the first
exports had a loss of 0.011 to 0.013 for 0.0077.

**Wrong guess.** We had blamed a long update that is added in full up to an age of 2 S. The spikes came on the hub's old version, at no age at all.

**Why it was undone.** An independent test of it found a wrong answer. A site that had been away for 80 versions gave a restarted hub its model, which the region kept and labelled with each new version.
A new site then joined at version 110 with the weights of about 22, and work on them had no age (2 of 2 runs). Bounding the wait by the donor's version would narrow that, but a kept model still needs its own version as its label.

**Tests.** These jumps are [at sites, and not in versions](../loss-after-faults.md), and P6 says so. `RestartedHub.PutsItsSitesOnItsOwnVersion` and `LateRegion.KeepsMost*` pin what happens, and `RestartedHub.KnownBugLetsItsSitesKeepTheirProgress` is expected to fail. `RestartedHub.GivesNoOlderModel*` has the case that undid the attempt.

## A second attempt, with a true label

It was for restarted hubs only, and was not kept. The hub waited 0.8 s for a site's model, and kept it only if that was within two versions of its own. It then adopted no further version
until one held the sites' work, so the model kept its number. Afterwards R moved by one pull for each version that its own steps had not made up for. That gave no old model a new number.

It uncovered **a fourth cause**. A site gets its long update back in a difference of `model_bits`, whose rounding is as large as many steps. With the model kept, that alone raised the loss up to 8 times.
So the site also waited for the next difference, which mends the first. That wait had no effect by itself, as the other causes are larger.

The largest rise at the restarted hub's site, for a small network under Adam with steps of 15 ms, through real hubs on a busy machine:

| The hub is killed for | Without it | With both changes |
|---|---|---|
| 0.6 s | 1.4 to 2.0 (4 runs) | 1.6 to 2.3 (4) |
| 1.2 s | 2.1 to 6.9 (8) | 1.4 to 24 (10) |
| 1.7 s | 4.3 to 6.2 (4) | 3.1 to 6.2 (4) |
| 2.2 or 3 s | 9.5 to 18 (6) | 1.3 to 2.7 (4) |
| 4 s, after which the work is nearly too old | 15 to 27 (3) | 1.9 and 14 |

It helps where the work counts as long. After 1.2 s the other regions' loss rose as well, with it or without, so the version itself is off: such work is [too short for an outage](short-outage-is-late-work.md). The run with 24 was not traced.
The worst rise was thus no smaller, and the final losses were level. Against that, every restart served its sites later, and in some runs the wait made their work too old to count.

## What the first attempt left

The version after an outage of the majority is off by what R was ahead of the prediction, and by the work that crashed hubs lost. That error is fixed when the outage begins, so it stands out the more, the further the loss falls meanwhile.
To mend it, a delta would have to hold R less the prediction, which is no update and may be work that the ledger has refused. No test shows it.

A site that was cut off from a running hub still has its long update added to a model that has moved on, though now with its discount from the age of S: `OpenDeltaTest.ALongUpdateIsNotAdded*`.
