# What the model really holds

## Samples whose work hardly counts

**The problem.** A sample was done once its work was applied, even at an eighth of its weight. After each long cut, that was up to two minutes of a region's samples.

| Option | Result |
|---|---|
| Refuse work under a half | A region on a thin link is always that late, and would then give nothing |
| Deal a sample again until its discounts add up to 1 | It needs a figure for each place, and up to eight goes |
| Deal it again until one go counts in full | A pass never ends if all work is late |
| **Deal it once more** | Chosen. One set of places in the ledger, and a pass takes at most twice the work |

Only the discount for age counts. A share is small in every large run, and the mean after an outage holds each site's progress in the right proportion.
Hubs discount updates and the leader discounts deltas, and 0.7 of 0.7 is under a half. So neither can decide alone: the tally names the places for each of the region's discounts, and the leader multiplies.

**Which go is the repeat.** We first meant to list the faint go as a part, and the second as both done and a repeat, as for a doubted batch. But a version holds each sample as often as it is listed as done or repeated,
and the simulator and the lab check just that. Listing the faint go as the repeat keeps both checks as they were.

The places stay in the region's lease, where refused work's places stay too, so no hub or site needed a new rule. A late region may thus train them late again.
The notes are two more readings of the set, so restores, backups and snapshots carry them with no new code. A stream's file is read again if any part of it was faint, as it is if any part was lost.

## The tokens of undone work

**The problem.** After a rewind, `members` credited 82,176 tokens where the model held 66,944.

Whether a version is in the model is known only at the ledger's end, since a restore can bring back what an earlier one undid.

| Option | Result |
|---|---|
| Keep each version's rows while reading | About 1 GB for 600,000 versions of 96 sites (calculated) |
| Keep totals at each kept version | A version can be pinned after later ones were counted |
| Have hubs keep the totals | The same, and every snapshot grows |
| **Read the ledger again if it has a restore** | Chosen. Twice the time, in such a run only |

A backup of a run that has lost old entries on every hub takes their totals from a snapshot, and counts all of those as in the model.

## A version without work still counts toward age

A clean stop makes a closing version, which ages the work that sites do meanwhile by one. Leaving it out would be sound for the weights, since sites train from a prediction that the closing version catches up with.
But P3 counts versions, and three independent checks hold hubs to that count. Work that is S + 1 versions old would then be neither rebased nor refused. We kept the promise.
