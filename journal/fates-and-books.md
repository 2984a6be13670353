# Fates, books and whole updates

**The problem.** A receipt only named a delta. A site could hold 179 clean receipts for work that no version had, and `status` credited it with
57,400 tokens for 21,700. A hub that restarted twice while cut off left 24 updates with no answer at all.

## The books

The ledger is the only record that outlives a hub, so each judgement carries its sites' counts.

| Form | Bytes for each site and version | Trouble |
|---|---|---|
| Name, tokens, steps and update in each judgement | About 30 (calculated) | 30 KB a version for 1,000 sites |
| A statement every few hundred deltas | Almost none | A crash loses what came since the last |
| Groups of sites with equal counts | 2 if batches are fixed, 13 if not (calculated) | Padding and packing make them differ |
| **Columns of differences, with a common unit, and names once in an incarnation** | 4 (measured) | A reader must start from the incarnation's first entry |

The tally also rides in each report until its delta is judged. On the stand-in's links that is about 0.3% of the leader's budget for 96 sites,
and about 2% inbound and 4% outbound for 1,000 sites in 32 regions (calculated). At 10 Gbps it is nothing. Leaving it out of the reports once a cut holds it would save most of the inbound part.

## Fates

A site asks each new hub about the deltas that it awaits. The hard case is an update that was uploaded, and whose receipt died with the hub: it may be in a version.
A site reads its receipts before it offers again, so only its last deltas can hold such an update, and the new hub sends those rows from the ledger.
It waits for its incarnation first, since that closes all earlier ones. An update with no credit was never uploaded, and is lost at once.

One gap remains. If the old head still runs and has no incarnation yet, it may get one later and apply an update that the site was told is lost.
The site can't tell that head from a dead one. The update still counts once, and the books are right.

## Whole updates

The hub folded whatever parts were offered. It now refuses an update unless all ranks offer the same number of steps. That alone would
deadlock when one rank restarts: the others offer their old update again, and never agree to seal a new one. So the hub names the set of processes, and ranks drop their unsent work when it changes.

For a requeued job, ranks carry the time of their launch. A random id would not say which of two incomplete launches should give way.

## The simulator

The regional head and the client's session now run in it, with `--kind sites`. They passed 1,000 seeds at once, which proved little, so we broke eight rules in turn.
Seven were caught within 400 seeds. The rarest, calling an applied update lost, showed in one seed. The eighth is in [old work](old-work.md).
Placement is still outside, with its own seeded test.
