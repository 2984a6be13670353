# Evaluation as the run goes

Sites' losses [are poor witnesses](run-health.md#evidence-for-a-good-version) of a version. The only way to a real loss was to export
each version to a disk and load it, and the result reached no hub. The options below were weighed, and only the chosen ones were built.

## Holding a version

A stripe already kept a version's payloads during one transfer. But it closes a reader that takes nothing for 30 s, and the version could then go.

| Option | Why not |
|---|---|
| Pin it in the ledger | Every hub writes a checkpoint for one reader, and a dead reader's pin stays |
| Copy it in the hub's memory | 4 bytes a value for each reader |
| Hold it by a connection to each stripe | Chosen |

The hold is renewed each second by a thread of the library, so the user's loop may take any time. A hub that kept no history and wrote a checkpoint every 2 versions
was tried by hand. A reader stopped for 40 s inside `shards()`, while the run went from version 23 to 104, and got every value right. A reader under SIGSTOP lost its hold after 30.6 s.

Python gets frames of 256 KiB from all stripes at once, through a queue of 16. Asking for one shard at a time would use one stripe of twelve, and need 200 MB for a 13B model.

The first timings showed 70 MB/s, and the queue was suspected. In fact the closing version had come after the benchmark chose its "newest", so the hub rebuilt every shard.
From memory a read runs at 600 MB/s, as fast as an export. Rebuilding took the hub about 2.7 ns of CPU for each value and step, on a busy machine. That is the cost to attack next.

## Figures in the ledger

Figures could have stayed at one hub, but then a failover would lose them, and hubs would name different good versions. So they travel in the hub's report
to the leader, and ride on the next manifest. No hub stores a pending report. The evaluator asks until its hub's ledger has the report's random id, and the ledger
remembers the last 512 ids. So a report that is sent again is recorded once, unless 512 others came between.

- NaN is accepted, since it is the clearest sign of ruin.
- A site's credential may not report, or a broken site could speak for its own damage.
- A hard limit on a run's names would let typing errors use it up for good. So the 64 newest are shown, and none is refused.

## What a loss proves

The verdict is worked out afresh from a bounded list of losses: the newest 240, those beside kept versions, and the lowest. A running `LossWatch` would not do.
It needs five losses before it speaks, and can't take a figure for an old version, nor the undo of a restore.

- Each reporter is compared only with itself. Otherwise a second evaluator with harder data pages for ever, and a change of data has no way out.
- The alarm needs a rise of 15%, or 8 times the usual rise. A good version may have a third of that. These constants are judgement. With 2% noise, 2,000 made-up losses gave no false alarm.
- The first rule called any version good that was near the lowest loss before it. That is wrong for a sparse evaluator: it sees 11 at the start, misses the fall to 3, and takes a ruined 7 for progress.
  So an evaluator overrules the sites' doubt only if it has measured the version that the sites would name, or a later sound one.
- `follow` prefers kept versions. Otherwise the figures would seldom be of a version that can be restored.

A Llama of 123K values trained on 3 regions of one site, with a loop of `follow` beside it. One run each:

| Run | Evaluated loss | Alarm | Named as good |
|---|---|---|---|
| Sound | From 5.80 to 1.99 | None in 40 evaluations | |
| Two sites flip their gradients from version 22 | 2.23, 2.34, 3.66, and at last 62.1 | At version 23 | 20, with 2.26 |

## Curves

`headwater tensorboard` reads the ledger, so it needs no Prometheus and gives a run's whole past. The ledger had no measure of the links. An estimate from the steps' bytes would miss
catching up and retransmissions, so each version now records what each hub measured, in at most 2 bytes a region.

TensorBoard takes a point that goes back for a restart. So figures are sorted by version, and each start writes a file with a new name.
Curves of regions are means over a thousandth of the run's age, which keeps a three-week run at 102 MB.

## A crash in a library

The error for a name that was too long cut the name inside a character, and the process aborted in fmt's `{:?}`. A small program didn't reproduce that until it also linked spdlog.
Debian's libspdlog exports its own copies of some of fmt's functions, and the loader preferred them. Any other quoting of users' text ran the same code. libfmt is now linked first.
