# A start that costs the same at any age

Halvard's run has 600,000 versions, and a ledger of 800 MB. Our tests had a few thousand. An independent test with a long ledger found three costs that grew with it.

| At 0.2.0 | Cost | Cause |
|---|---|---|
| A worker restarts, with 12 stripes | 50 s, and 994 MB at the head | The head replayed the ledger, and then sent every stripe every version |
| A spare takes a head 140 ms away | 422 s with small entries, and about 40 minutes with real ones | It fetched all entries, 64 KiB a round trip |
| Any restart | Every machine read its whole disk | The store checked each kept version |

## Stripes ask for old versions

| Option | Why not, or why |
|---|---|
| Send the versions from the stripe's oldest checkpoint on | A stripe with an old disk, or an old pin, would again get nearly all |
| Let the head work out what each stripe needs | It would have to know the stripe's disk, its fetches and its peers' offers |
| **Send the newest 66, and let the stripe ask** | One mechanism serves the disk, kept versions, restores and catching up |

A stripe does nothing until it knows the versions of all that is on its disk. Otherwise it would take a pin's sources for needless, and delete them.
To choose between steps and a checkpoint, it takes unknown steps to be as large as recent ones.

## The layout

| Option | Why not, or why |
|---|---|
| One file, and a snapshot beside it with the offsets | A repair rewrites 800 MB and moves every offset. Entries that come out of order need an index of extents. The two files can be of different ages |
| Delete old entries | Verdicts, `members --since` and the data's history need them |
| **A file for each 1,024 entries, and the snapshot at the start of the tail's file** | Repairs and copies are of one small file, a gap is a missing file, and the snapshot can't disagree with its tail |

Each entry is written twice. With 256 entries a chapter the tail would be shorter, but a copy would need four times the fsyncs.

`LedgerState` has all that follows from the entries. It is packed member by member, with no tags, since a snapshot can be made again.
A protobuf message would have needed two conversions for each of 20 types, and a forgotten member would have given wrong answers after a restart only.
`HW_FIELDS` stops compiling when a member is added. Nothing enforces that `kSnapshotForm` is raised when only the meaning of a member changes.

What grew with each version has gone: attested digests, verdicts and cutbacks. Old digests are read from their chapter, and verdicts are kept as runs.
The state still grows by about 200 bytes a chapter, and with events: launches, restarts, runs of refusals, and entries that make no version.
A cutback is kept for a region's last 256 deltas, and for each launch's last 8. The ledger's entry has it for good.

The snapshot also has the newest 128 entries, and those of version 0, of restores and of kept versions. Without them, an empty head with 30 kept versions would fetch 30 chapters before it served.

## An empty head

It skips to a peer's snapshot, and only before its grant: after that, its region must hear each verdict.

**May it vote with a gap?** That would end a takeover sooner. But P1 says that each replica of the majority can rebuild the ledger, and after a few such takeovers no disk would have the old entries.
`spec/chapters.pml` finds that at once. So a replica serves with a gap, and votes without one. With spares, it now asks for its grant before it votes, as a hub on a thin link already did.

Recovery still judges its own disk by the payloads alone. A disk with a gap has forgotten no promise, and must not count as one of the empty ones.

Agreement used to sleep until every stripe had answered. Now a stripe may wait for an entry that is damaged or missing, so repairs run before that.

## What each change gained

At 600,000 versions, 12 stripes, 140 ms and 1 Gbit/s, for an emptied head. One run each, with 39 processes on 4 cores of a busy machine.

| | Its region's work counts | It has every entry |
|---|---|---|
| 0.2.0, calculated | 40 minutes | 40 minutes |
| Snapshot, and chapters from one peer | 21 s | 90 s |
| The tail in larger batches, and chapters from both peers | 10 s | 30 s |
| A new run | 9.5 s | 9.7 s |

Two guesses were wrong.

- The tail's batches were to double while they came within 0.5 s. Bulk needs a round trip for its credit, so each took 0.55 s, and they stayed at 128 KiB. They now grow fourfold while they come within 1 s.
- One peer's link was to fill ours. But a peer lends a stripe only a seventh of its link in a run of 8 regions, because it expects the others to lend too. That gave 105 Mbit/s. Two peers give 330, of the 420 that they lend. Seven were not measured.

In one run, a spare's chapters began before its region's first delta, which then counted only after 28 s. Chapters now wait for that verdict, for 10 s at most, and not at all without a leader.

These are the runs of `bench/run aging` with 12 stripes, in seconds until the region's work counts. The last of each old run's three has that wait.

| Fault | 100 versions | 600,000 versions |
|---|---|---|
| A worker restarts | 3.4, 3.2 | 4.8, 3.6, 3.7 |
| The head restarts | 5.1, 3.4 | 4.8, 3.5, 3.4 |
| The head is emptied | 9.5, 7.8 | 10.1, 7.4, 9.9 |
| A cold spare takes the head | 14.3, 12.5 | 18.5, 27.9, 21.7 |

The head's memory peaked at 45 to 74 MB in the old run, and at 30 in the new one. The cold spare misses its goal, and the cause is not known.
It fetches just what an emptied head does. With 2 stripes, 5,056 versions and a tail of the same length, it took 12.7 s, of which the ledger took 2.

## Kept versions

A start reads only the records' headers of payloads before the newest checkpoint. With 10 kept versions, a restart read 72 MB, down from 366.
Damage in the others is now found by the scrubber or by a reader, as on a hub that never stopped.

## Open

- A start without a usable snapshot reads all entries into memory, as before. So do `verify` and `restripe`.
- The first start on a ledger of format 3 files all of it in one go, on the control thread.
- A chapter whose file was deleted on every replica stopped their votes at their next start. That [is mended](bugs/lost-chapter-stops-the-votes.md).
