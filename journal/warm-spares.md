# Warm spares

## The problem

A spare began with an empty disk. It fetched its stripe over the WAN, and a new head fetched the ledger too. On Halvard's scaled links, a region's work counted again
41 s after the loss of a worker, and 26 s of that went to the fetch. A false takeover cost as much, so `takeover_s` had to be 5.

## The options

Only the last was built. The figures of the others are calculated, for 13B values on 12 stripes.

| Option | For | Against |
|---|---|---|
| A spare applies every step to G and M of all stripes, in memory | It serves with no load from disk | 104 GB and 7 cores, and 3.2 TB at 400B. It must still write 8.7 GB before it votes. It needs a step book and an applier for each stripe |
| One spare copies the files of all stripes | Simple | 1.6 GB/s of writes for the whole run, and that grows with the model |
| Parity over the stripes' files | A twelfth of the room | A rebuild reads every stripe, and steps have unequal sizes |
| Each holder copies its neighbour, and spares have nothing | The load is even | Every takeover first moves a stripe over the LAN. A hub of one stripe has no neighbour |
| **Spares copy up to four stripes' files, and holders the rest** | The load on a disk is bounded at any size. A takeover is a restart, which needs no new rule of safety | The new holder loads a checkpoint, and replays up to 32 steps |

Four copies write 550 MB/s at 13B. The limit is a constant, since a limit that followed the disk's speed would move copies whenever a disk was busy.

## Decisions inside that design

**A copy has a folder of its own.** To follow the holder inside the machine's old store would save a move. But that store may hold the last copy of a version, or a former head's promises,
so every deletion there would need a proof. A separate folder may be deleted at any time, and so can always give way to the machine's own stripe.

**A copy has no acceptor's record.** With one, a spare could count as a restarted disk, and recover with fewer replies. But a copy always trails, so two takeovers would put two old disks into one quorum.
Spin finds the lost manifest (`COPY_RECORD` in `spec/takeover.pml`).

**The holder says what a copy should have.** A keeper has no step book, so it can't tell which checkpoint a restore needs. A holder that isn't whole lists nothing. Otherwise the keeper would delete the very
files that a new holder is about to borrow.

**Only a copy that this process has seen level is moved into a store.** An older one may be from before `format --again`. The stripe borrows from such a copy, by the ledger's names.

**One kind of loan.** Keepers and borrowers ask for many shards at once, and the lender streams them within a window of 32 MiB. That replaced two walks which asked for one shard at a time.

**A copy of the ledger has no gaps.** The simulator's first model of a copy took the holder's ledger as it was. Once a holder could skip chapters, that replaced a former head's whole ledger with a part,
and 2 of 2,000 seeds broke P1. A real keeper takes entries only in order, and the model now does too.

## What each change gained

These are single runs of `bench/run recovery`, on four cores of a crowded machine. Times are seconds.

| Change | Lost machine | No rounds | Work counts again | In full | Versions lost |
|---|---|---|---|---|---|
| Before | Worker | 7.8 | 40.7 | 49.0 | 11.1 |
| | Head | 7.8 | 46.5 | 51.2 | 8.3 |
| Copies, and `takeover_s` of 2. The whole hub still restarts | Worker | 4.6 | 12.5 | 12.5 | 1.9 |
| | Head | 4.9 | 11.0 | 11.0 | 1.7 |
| Later, with shifts, overlapping rounds and the stripes' new shares | Worker | 5.1 | 13.9 | 28.0 | 3.0 |
| | Head, with sites busy for only 0.79 of the time | 8.5 | 15.4 | 57.4 | 2.5 |
| | The leader's head | 4.6 | 19.0 | 23.8 | 1.7 |

The shorter wait accounts for 3 s. We had expected to need separate work on the missed steps, the probation and the first delta, which had taken up to 18 s after the fetch.
A hub that is away for 3 s misses one step, so that time fell with no further change.

The later runs are worse, and we did not find which change did that, or whether it is chance. In the worker's run, the hub served 0.5 s after the takeover, but then trailed the run for 15 s.
The leader's spare served only after 15.5 s. Both probably waited for missed steps on a full link.

A loan of 400 MB took 1.41, 0.91 and 0.77 s over loopback, on the same four cores. That is at most 4.2 Gbit/s, and far under a real LAN's rate. It was not profiled.
The lender still checks a whole file before it sends any, and all of a machine's loans share the one thread of its links.

## A planned stop

A stop already had the hub's work judged, but the spare then waited for `takeover_s`, and the stopped machine's last steps were out of reach.
Now the machine says that it vacates the stripe, and stays to lend. In `tests/cli/test_copies.py`, three machines are stopped in turn with a `takeover_s` of 600, and every update is applied.

A worker's stop still takes its whole hub through a stop, so the head gives up the lead and loads its stripe again. A head could instead rest, and end only the shift. That was not built.

## A slow disk

The old rule looked at single calls of over `takeover_s`. But a head makes several fsyncs for each version, so one of a period loses all of its region's work.

We first meant to ask whether the hub is behind. A head whose thread hangs doesn't know that it is, and a thin link also puts a hub behind. So the rule looks only at the disk:
calls of over 0.1 s must be under way for more than two thirds of the time. A spare measures its own disk in the same way while it keeps its copies. So a region whose disks are all slow swaps nothing.

The first version passed its unit test and the simulator, and did nothing on real hubs. A head gives way only if the other replicas suffice, and it asked the mesh which of them vote.
The mesh knows that only from each handshake, and at a run's first start nobody votes yet. A head at work now counts the replicas that it reaches.

With fsyncs of 1 s, a head now gives way after 42 s. With a period of 1 s, all of the region's work counted from 90 s on, where 1% had.

## Churn: a missed goal

[A later study](churn.md) found other causes, and corrects this section's guesses.

`bench/run recovery churn` strikes one of 42 machines every 7.1 s. The goal is that 0.90 of each region's work counts.

Its one run with these changes gave 0.41, and 0.34 in the worst region, with no broken promise. That run was starved: on four cores, the sites were busy for only 0.69 of the time.
Of the steps that they did take, 0.50 to 0.67 counted. Nearly all of the rest had a receipt, and ended `refused_closed`.

A later run with busy sites (0.995), at f775a9e, gave 0.54, and 0.47 in the worst region. So starvation explains little of the miss.
Beside it, work counted again after 10.9 s for a lost worker, 10.6 s for a head and 19.5 s for the leader's head. That last spare spent 11 s in recovery, fetching the ledger and the newest version.

Takeovers are no longer the cause. A hub served again 2 to 6 s after the loss of a worker. Two other things are:

- **Each fault makes the leader cut the version again,** since the lost hub owns shards of it. With fewer owners a version takes about as long as the time between two faults.
  One version was cut ten times, and came after 70 s.
- **A hub that loses a machine drops all of its unjudged work.** That is two periods at best, and it grows while versions stall.

The first also shows in virtual time, with no shortage of cores. Six hubs of `tests/pace` were restarted in turn, each for 2 s:

| A restart every | Period | Longest gap | Work that counted, against a run with one restart | The same, with the hubs in the opposite order |
|---|---|---|---|---|
| Only one | 3.1 s | 6.5 s | 1 | |
| 8.3 s | 4.5 s | 10 s | 0.85 | 0.71 |
| 7.1 s | 7.3 s | 23 s | 0.62 | 0.17 |
| 6.0 s | 6.8 s | 72 s | 0.53 | 0.05 |

We guessed that probation, which doubles, left too few owners. To forget a failure after 20 s in place of 80 changed none of these figures, though there each leader is soon restarted too.
The goal probably needs a cut that keeps the slices of its surviving owners, or a delta that outlives its hub's shift.

## What remains

- A new holder's load and replay were not measured at 13B. If they are too slow, a spare could also keep its copies' models in memory.
- A ledger can't be borrowed. So a spare always keeps stripe 0, but an emptied head with no spare fetches the ledger's snapshot over the WAN.
- Copies were not scrubbed at first. A keeper now reads its copies at up to 8 MB/s each while it has nothing to fetch. It takes a damaged payload again, and a copy with a damaged ledger whole.
  `StripeCopyTest.AScrubFindsDamageInAPayloadOrInTheLedger` shows that.
- A machine never deletes the store of a stripe that it once held, and handovers leave more of those.
- [Versions still stop](bugs/returning-head-cannot-vote.md) if the third replica dies just as a spare announces itself. A copy shortens the time before that moment, and not the moment.
