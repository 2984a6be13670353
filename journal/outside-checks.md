# An independent check of the promises

## The problem

The lab's checker was written beside the product, and runs on one machine. It can share the product's
blind spots, and SIGKILL leaves the page cache, so it can't see a missing `fsync`. The audit in
`tests/audit` was written apart from both, with its own client, marks and checker.
[docs/guarantees.md](../docs/guarantees.md) lists the promises and what the audit requires of each.

| Choice | Instead of | Why |
|---|---|---|
| Judge every version that each hub shows | One last snapshot, as the lab does | It sees a mark that comes early or goes away again |
| Mark a buffer as well as a parameter | Undoing momentum and allowing for the codec | Buffers cross the WAN exactly, so default settings get a tight check. The lossy codec itself is left to the lab |
| Learn reachability from UDP probes | A list of the faults | Any tool can then cause the faults |

## On separate machines, at d6d31be

Fourteen virtual machines: seven for hubs, with round trips of 80 to 180 ms, up to 0.3% loss and
12 Mbit/s between two groups, and seven for sites. Five clusters ran on them at once for 500 s, with 1 to 3
uneven sites a region, of 1 to 3 ranks. Each region killed, paused, poisoned or retired a site about every 12 s.

The hubs' machines had, in order: two destroyed and replaced; a power cut of all; a partition of 4 from 3,
with a restart inside; a power cut that ruined two disks; a one-way cut; a partial cut; a pause; clock jumps
of hours; a full disk; a power cut of all that ruined two disks; flipped bits; a link capped at 4 Mbit/s; and a
third power cut of all. Power cuts dropped unsynced writes and the runtime folder.

| Hubs, replicas | Settings | Versions | Marks judged | Longest wait for a version | For a region's work | Silent site out by | Peak of budget | Violations |
|---|---|---|---|---|---|---|---|---|
| 7, 7 | Lossless | 205 | 487,666 | 9 s | 37 s | 0.79 T | 98.4% | 0 |
| 7, 5 | Defaults | 174 | 239,272 | 13 s | 24 s | 0.81 T | 98.4% | 0 |
| 6, 6 | S = 2, T = 2 s | 184 | 214,809 | 10 s | 36 s | 0.79 T | 98.5% | 0 |
| 3, 3 | Lossless | 181 | 122,238 | 9 s | 15 s | 0.80 T | 98.5% | 0 |
| 3, 3 | Control: `fsync` does nothing | 94 | | | | | | P1 at each power cut: no disk rebuilt anything |

The waits of 36 and 37 s were of hubs that had to catch up through a relay.

The checker raised two alarms. Both were traced in the record, and were its own mistakes:
- **P3.** It took the model that follows a receipt as a bound on the delta's base. After a reconnect, a site
  is sent the older differences that it missed, behind the receipt. The bound is now the hub's version in
  the next status, which that run didn't record.
- **P2.** A "sound" update was refused as not finite. An earlier NaN was still in the site's weights, since
  the hub had lost power before it could refuse that one.

**What this run doesn't show.** The copies meant as old disks weren't fsynced, so power cuts turned them into
damaged disks, which are easier to notice. No cut was aimed at the leader alone. Machines could not be had
for a second run, so true old disks, and every change after d6d31be, were audited on one machine only, with no
real power cut. Those changes include the disk's head and the bounds on queued writes.

## On one machine

The last check was at f5e42a9, with fresh seeds, behind the WAN emulator, on a 32-core machine at a load of
300 to 500. The command is `python3 tests/audit/emulated.py DIR --seconds 290`, with the options below. Each run had
two stops of everything; twice, r old disks among the only hubs that knew the newest versions; empty or flipped
disks; a reboot of each hub in turn; partitions, a partial cut and flapping; pauses; and a thin link.

| Options | Versions | Marks judged | Longest wait for a version | For a region's work | Silent site out by | Peak of budget | Violations |
|---|---|---|---|---|---|---|---|
| `--seed 51 --regions 7 --lossless` | 191 | 298,180 | 6 s | 6 s | 0.80 T | 96.5% | 0 |
| `--seed 52 --regions 6 --replicas 5 --budget-mbit-s 1.5` | 149 | 151,349 | 9 s | 9 s | 0.81 T | 97.5% | 0 |
| `--seed 53 --regions 3 --budget-mbit-s 0.7 --max-staleness 2 --silence-s 2` | 147 | 34,768 | 7 s | 8 s | 0.77 T | 90.4% | 0 |

Two runs of 420 s at 7093626, with 4 and 5 hubs, found no violation either.

One earlier run on loopback, at 2a95faa with 5 hubs at 1 Mbit/s, failed two checks. Two old disks had left the
newest version on one hub. The other four each fetched 0.5 MB from it, which took more than 21 s, and a stop of
everything came in that time.
- **P1** counted one holder. The promise counts a rolled-back disk against r until its hub votes again, and the
  check now does too. The version survived.
- **P7** passed the audit's own limit of 20 s, with the holder's link full. The limit stays. All four ask for the
  same shards in the same order, so they can't help each other; that is not fixed.

## That the audit can fail

`pytest tests/audit` falsifies a real record in 19 ways, and each must draw its own complaint. It also caught
builds with these faults of `tests/mutants/mutants.toml`:

| Fault | Reported |
|---|---|
| Trust an old disk | P1, P2, P4: a forked ledger, and two digests for version 5 |
| Apply twice | P2, in 414 marks |
| Evict late | P5: a member for 9.95 s, with T = 5 s |
| Overspend by a third | P8, at 106%, on links of 0.15 Mbit/s where the sound build used 85%. At 0.5 Mbit/s the links weren't full, and it passed |

## The lab's checker

Each of its checks has a forged record that makes it fail. These are looser than the promise:

| Check | Looseness | Outcome |
|---|---|---|
| P2's marks, P3's bases | A delta that counted fewer tokens than its receipts passed as rebased, and could then lose its marks or claim any base | Removed, since a rebase keeps nothing |
| P2, lossy | 30% and more, so a small delta can hide | Stays. Lossless runs are exact |
| P5, silent sites | T plus 1 s | Stays. The audit allows no slack |
| P5, slow sites | Excuses the removal of a site that lost a quarter of its time, even if the library took it | Stays. The audit has no such excuse |
| P1 | A restarted hub may show an older version | Within the promise, which is to sites. The audit forbids it, and never saw it |
| P6, P7 | Limits grow with the slowest site and the thinnest link | The promises name no time |

## Fault tests that were made more lenient

From `git log -p` of the tests, the checker and the scenarios.

| Commit | Change | As strict as the promise needs? |
|---|---|---|
| e216868 | A running site must be in every round from T + 1 s after its first receipt, not from its first round | Yes. It now also catches a site that is answered but never listed |
| 577151c | Chaos steps are slower and have more cells, and a refused delta's rounding widens a block's tolerance | Yes. Lossless runs still hold each step to 0.1% |
| c264ba7 | The simulator counts a disk with a flipped bit as lost | Yes. It came with that fault, and counts against r |
| d6977f5 | A verdict is overdue after a time, not after two more deltas | Yes. Skipped or repeated verdicts are still caught at once |
| d6977f5, f11ac00 | A starved site may be removed | No, as above. The audit covers the gap |
| d580fd3 | The simulator no longer has to catch a leader that confirms without a majority | Yes. With that fault put back, `Recovery.AHubThatDoesNotVoteTrustsOnlyALeaderWithAMajority` fails |
| 52c6c99 | Disks must be tidy at some moment within 90 s, not after 30 s | Yes for a lasting leak. It can miss one that comes and goes |

## 100 chaos seeds

| Commit | Seeds | Result |
|---|---|---|
| Before `3a9c423` | 19, 20, 27, 35 | P6: a region's work reached no version. A lagging hub was rebased again and again onto a version that was already too old; one slow peer held a fetch's oldest shards; and the beat left a thin link no room when round trips set the period. All three were fixed |
| `3a9c423` | 1 to 100 | 98 passed. In 58 a flapping leader blamed the others for its own silence and threw its cut away each time (P7). In 20 a wiped hub had no checkpoint to fetch in place of many lossless steps (P6). Both were fixed |
| `f5e42a9` | 26 to 100 | All passed |
| `f5e42a9` | 1 to 25 | 23 failed on time limits together, while other jobs stalled the machine: in those that we opened, sites were busy for 0.49 to 0.75 of the time, and most reported that the lab itself had stalled. Run once more, unchanged, all 25 passed |

## A check that could not fail under load

The audit's hub probe ran `ss -p`, which took 0.9 s on a loaded machine. Whole seconds then had no probe, nothing
counted as owed, and forged records with no rounds or no progress passed in one run of four. It now matches
sockets by inode. The audit's one-machine runs above were made before that fix, on a loaded machine, so they
say little about P5 to P7.
