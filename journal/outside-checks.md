# An independent check of the promises

## The problem

The lab's checker was written beside the product, and runs on one machine. It can share the product's
blind spots, and SIGKILL leaves the page cache, so it can't see a missing `fsync`. The audit in
`tests/audit` was written apart from both, with its own client, marks and checker.
[docs/guarantees.md](../docs/guarantees.md) lists the promises, and [docs/audit.md](../tests/audit/README.md) what the audit requires of each.
It was done three times: for release 0.1.0, again with stripes, spares and the operator's commands, and for release 0.2.0. Release 0.3.0 had a check with a load of its own. The newest is told first.

| Choice | Instead of | Why |
|---|---|---|
| Judge every version that each hub shows | One last snapshot, as the lab does | It sees a mark that comes early or goes away again |
| Mark a buffer as well as a parameter | Undoing momentum and allowing for the codec | Buffers cross the WAN exactly, so default settings get a tight check. The lossy codec itself is left to the lab |
| Learn reachability from UDP probes | A list of the faults | Any tool can then cause the faults |

## The check of the operator's commands

**The promises.** P1 to P9, and these new ones. A mistaken `begin` rolls nothing back. `vouch` refuses an empty disk. A confirmed change of voters lasts.
No version holds work that a member made in quarantine. A site behind a gateway follows a takeover.

**Method.** Each step marks a value of its own, and logs its samples. The checker replays the ledger and the receipts, and compares every export with that replay.
Every entry that any hub showed during the faults must be in the last ledger. The checker shares no code with the product, and is not in this repository.

Five regions began with three voters, through `begin`. Seven sites trained, some with no route but a gateway. Hubs were killed, paused, cut off, rebooted and taken over, and came back with
empty disks or with copies from before every change of voters. In one fault, a voter lost its disks and then met only a voter that had been cut off.
Meanwhile the operator promoted, demoted, quarantined, released, pinned, restored and drained, without regard to the faults.

**Runs.** Seven runs of 30 to 90 s used drafts of 24c117a. They had 1,250 versions, 79 confirmed changes of voters, 42 quarantines, 54 finished passes and 16 mistaken calls of `begin`.
Six had lossless codecs. No run lost or changed a version, and the model and the ledger agreed on every sample.
Two runs of 75 s at cd065f2, with the fix below, had no alarm. The checker caught all of 43 forged records.

**Found,** by a case that was built for it: [`begin` started a second history](bugs/begin-starts-a-second-history.md).

| Alarm | Cause |
|---|---|
| In all seven runs, the samples that were done seemed not to be those of the versions | The checker's mistake: a pair of places includes its end |
| In two runs, work in the version that ends an outage had another weight | The checker's mistake, as before: it kept the momentum after a step whose `mu` is 0 |
| One site's weights were 2% off the run's | A sketch, as we infer: the site had version 138 before its hub, which caught up after a cut, served 137. The checker now skips a site's weights for 8 s after such a jump |
| An earlier run of three regions, at 58c8243, had unexpected buffers | The checker had the earlier rule for buffers. We took that check out |

**Not shown.** Buffers, matrices, values under lossy codecs, PyTorch sites, power cuts, mixed builds, added or removed regions, and the quarantines that hubs begin by themselves.
Only one region had bad disks at a time. Few updates could be judged for a quarantine, and hardly any rounds for P5.

## The check of shifts, spares and snapshots

This check used the load and the checker of [release 0.3.0](#the-check-of-release-030), on three hubs of up to 5 stripes and 2 spares.

**Faults.** Machines were killed, paused, stopped, cut off, and brought back with old or empty disks. That happened to one machine, to several of a hub at once, and in several regions at once.
In one fault, a region lost a disk with versions that only it and a cut-off region knew, and then met the third region.
Sixteen runs went on from a ledger of 3,020 entries, so that empty heads took snapshots. Release 0.2.0 had made that ledger for all but two of them.

The 31 runs had 224 faults of hubs, with 63 old disks and 50 empty ones. The last six ran at 9aa4638, and had no alarm.

| Promise | Result |
|---|---|
| No version is lost or changed, and each holds the work that receipts and the ledger name | Held in every run |
| A planned stop of a machine costs no delta | Held in 53 stops. The steps made meanwhile are late, and one such delta counted for 0.38 |
| With a spare, a region's work counts within 15 s of a machine's loss | Held for 11 of 15 losses. The others weren't judged, as they had no spare or other faults |
| Old entries, verdicts and `members --since` stay the same | 1,339 answers had no error. Hubs declined 144 questions, or were down |

| Alarm | Cause |
|---|---|
| `verify` called a hub damaged | [A bug](bugs/verify-stops-at-a-missing-chapter.md) |
| A gap of 24 s between versions | Unexplained. Eight clusters shared four cores just then, and the same seed held with more room. [Starvation alone makes such gaps](suspects-of-stalls.md#starved-hubs-make-such-gaps) |
| A run waited for `vouch` | The load rebooted a replica while an emptied one still fetched, at 2.5 Mbit/s. The manual says that this needs an operator. The load now waits, and the seed held |
| Four runs' buffers had snapshots of old work | The checker had the earlier rule, which left those out |
| A site held a recent step at its region's share | The checker's mistake: the site had long work in a drain, and so merged no model |

**By hand.** Exports of 12M values gave the right bytes while a machine was killed, paused or stopped. An export that was killed, or whose file couldn't grow, left the earlier one whole.
An upgrade after takeovers, `restripe` after takeovers, `ledger --follow` across them, and a region added to an old run all worked.
This found [an export of an old version by `verify`](bugs/verify-stops-at-a-missing-chapter.md), and [two unsafe orders of stopping machines](bugs/handovers-at-a-planned-stop.md).

**Not shown.** The disks were in memory, so this says nothing of `fsync`, power cuts, or slow and full disks. No run had over three replicas or over three chapters.

## The check of P9

**The promises.** A version has each sample of a pass at most once, apart from recorded repeats. A done pass has every sample that isn't barred.
Lost, refused and undone work returns its samples. A restarted site needs no state. `headwater data` lists exactly what the model holds.

**Method.** Each step adds 1 to a value of its own, and logs its samples. With lossless codecs, the last export then says which steps it holds.
Their samples must equal those that `headwater data --samples` lists, with every repeat. The checker shares no code with the product, and is not in this repository.

Six NumPy sites in three regions mixed three sets: one of one pass, one of three, and one that only two sites had. One step in 1,000 was NaN. Sites were killed, paused
and made to leave. Hubs were killed, paused, stopped, wiped and cut off for up to 27 s. The operator drained, restored and barred samples. Five runs had hubs of two machines.

| What ran | Result |
|---|---|
| 13 such runs with 139 faults and commands, five at 7d98a0b and eight at b4a00bf | Every pass ended, and the model and the ledger agreed on every sample |
| Three more at 06b8693, with 15 to 60 Mbit/s inside each region | The same. One site's `leave` raised though the pass was done, since its last update was refused as stale and others had trained those samples |
| Two sites of two ranks with workers, with a kill, a pause and a hub's crash: three plain jobs and two Trainers | The export had exactly the listed rows, and the ledger listed none twice |
| The same faults, with two Trainers of one rank on a stream of 60 files | 16 rows of done files were in no version, and 528 of the 4,816 rows drawn were repeats. [That loss is fixed](bugs/stream-loses-rows.md) |
| One Trainer in eight forms, such as early ends of epochs, a set smaller than a batch, and `auto_find_batch_size` | No row was listed that wasn't trained |
| The GPT and Trainer examples, today's and those of release 0.2.0, with two members | All ran |

**Found.** [Loops that left an iteration lost or repeated samples](bugs/left-iteration-loses-samples.md), [three things kept a pass from ending](bugs/pass-does-not-end.md),
and `Data.of` took a path for a set of its characters.

**False alarms.** Three runs stalled until we resumed them by hand, since the load had only restarted its drained hubs. A short loop twice passed its limit of 45 s.
The second time we measured why: importing torch and starting the loader took 40 s on the starved cores.

**Not shown.** Versions before the last, lossy codecs, spares, restriping, cuts of an hour, torchtitan and the C++ calls.

## The check of release 0.3.0

This release promises that a version holds each applied delta whole, also under the default codecs. Earlier checks judged values only with lossless codecs.

**Method.** Each step adds a dense, Gaussian-looking mark to three vectors of 65,536 values. The marks are one vector with a flat spectrum, turned by the step's number, so they are orthogonal.
One FFT then says how much an export holds of every step, and the unused turns measure the noise. Each update and delta must fit its receipt and the ledger to 6 deviations and 1%,
in each export and between exports. The checker shares no code with the product, and is not in this repository.

Three regions ran on 4 cores of a busy machine, behind the WAN emulator, with NumPy, C++-call, DDP and `fully_shard` sites. For 90 s, hubs were killed, rebooted, wiped, taken over, stopped and
cut off for up to 40 s. Links and budgets got thin, ranks failed, sites left just before their hub failed, and the operator restored and drained.

| Commit | Runs | Result |
|---|---|---|
| a084b7d | 14, of which 11 lossy | Values, fates, leaves and buffers held |
| 8ed1b97 | 9, all lossy | The same. Four had alarms about waiting, below |
| a2a699c | 3 of those four again | All held |
| 4064148 and 9e71bc9 | 5 of 35 to 45 s. A sixth ended in an error of the load | All held. One only paused ranks, since no other run had left a site silent beside a running hub |

The first 23 runs had 1,178 faults, 4,944 versions and 48 restores. They judged 11,789 applied deltas and 519 refused ones. For 98% of the applied ones, losing half of the delta would have shown in the first export after it.
Of 390 leaves, 77 failed, and none succeeded for work that is in no version. The checker caught forged records that lack a quarter of a delta, hold a tenth of a refused one, or are 3% short.

| Alarm | Cause |
|---|---|
| Three runs had gaps of up to 34 s between versions, all in the same minute | Three other clusters ran on their cores just then. The same seeds held by themselves |
| One run had a gap of 14 s | A replica was killed while another still caught up. The load had trusted [an early 200](bugs/ready-just-after-a-cut.md), or an answer about a kept version |
| In two runs a hub was not ready, or lacked the version for an undo | It was fetching kept versions over a full link, as the manual allows. In the first run that is inferred. The load now waits for them after its drain |
| A paused site was hung up on | The shell that had started the load ended |
| A site held too little of a recent step | It trained from a sketch. Such weights are not judged |
| Work in the version that ends an outage seemed 7% short | The checker's mistake: it kept the momentum after a step whose `mu` is 0 |
| Noise seemed to drown the work of a closing version | The checker's mistake: that version took noise back, and had no work |
| A rank's buffers changed, or ranks ended differently | The checker's mistakes: only a PyTorch site's first rank records refusals, and a restarted rank may have made no step |

**By hand.** Release 0.2.0 began three runs, of which one was drained and two were killed. This code rebuilt the same digests and bytes, trained on, refilled an empty disk and restored an old version.
Masked values and idle rows were exact in exports and at sites, in runs of 1 to 100 steps. Denormal work and steps at a rate of zero did no harm. Four hubs stopped in 6 s, with one on a tenth of the others' link.

**Found.** [Noise that stays in exports](bugs/dither-noise-stays.md), [stale work on a thin link](bugs/thin-region-gets-stale.md) and [an early 200](bugs/ready-just-after-a-cut.md).

**Not shown.** Whitened matrices, disk damage, real power cuts, and the loss after a rejoin.

## The checks after 0.3.0

**On 0.3.0 itself,** an independent test recorded twelve runs with 1,084 faults and actions. It added chains of relays, slow disks during changes of voters, edits of the cluster file and damaged disks.
Nothing was lost, doubled or reordered, and the budgets held. Under slow disks, versions had gaps of 14 and 17 s. Hubs on five instruction sets gave equal digests. After three runs past a snapshot,
listings of the ledger from different hubs differed, probably by a last entry. That was not confirmed.

**On commit 1daad27a,** four runs had 330 faults. One met the known late undo of a rewind. Three raised alarms on P9, which came from the checker: it took every file in `headwater data --samples` for done,
and that list now also has unfinished files, which are marked so. Once the checker left those out, the same records passed. The developer of that change proposed the correction, and another made it.

**On commit abc27be1,** 14 recorded runs had 1,037 faults. **On e0c082ae,** which [keeps the regional model](kept-rounds.md), there were nine more. None lost a version or doubled any work, and one met [a digest of zeros](bugs/version-loses-its-digest.md).
Four raised an alarm on a stream's repeated file. Each such file seemed to be an unfinished one, which may repeat, but that wasn't traced. In one run, a step spent 11 s in the library, probably waiting for samples.
Twenty-three drawn upgrades from 0.3.0 kept their digests.

**On commit 0e3087e1,** 14 recorded runs had 1,092 faults, now with chains of relays, slow disks and edits of the cluster file. None lost a version or doubled any work.
The earlier records were gone, so the tester traced each repeated file of these: 52 had lost rows, the sites of 8 had ended, and 2 had padded a last batch. So those alarms were the checker's.
It now allows unfinished lists only for streams, and wants a trained row for each such file. Its forged records showed one blind spot: any bar on versions excused a set's repeats. With that mended it caught 83 forgeries, skipped 2, and missed none.
Five runs still had an alarm. Three met documented limits, and one the late undo of a rewind, which is mended since. One broke a time limit of P6, probably since the tester's slow disk also slowed the runtime folder.
About 70 drawn runs of the clients and 75 of the operator's commands lost nothing either. 
**On f814481d,** two more recorded runs kept every promise, and 24 drawn layouts of firewalls kept versions going.

**On 3180de6e,** 16 recorded runs lost and doubled nothing, after three first tries were set aside: two for a fault of the harness, and one that stalled for 41 s on shared cores. The checker caught 82 of 85 forgeries, and skipped the rest.
It did not show [the refused work in a restored model](bugs/restored-model-gets-refused-work.md), which the same tester found by reading.

**On 667a011e, and on 24311781 after the last fix,** there were 16 recorded runs each. None lost a version or doubled any work. Four raised an alarm:

| Alarm | Reading |
|---|---|
| P6: a hub with no fault lost updates | One worker fell silent from the moment that a slow disk began, until just after it ended. The harness slows disks of other regions without recording which, and the runtime folder too. So this is inferred from the times |
| A run from a backup didn't finish its data | Its region was quarantined when the backup was made, and backups now keep that |
| P9: two files were repeated with no cause | Their site had left. Its last rows reached a version just after the other site's, which the checker didn't expect. The ledger had the repeats |
| A hub lacked two pins at the end | It had a fifth of the others' link, and no vote. The manual allows that |

**Earlier testers' scripts** ran on b4c7c0d0, which lacks only the last repair of two Python files. Of 385, 373 passed, 19 of them as corrected copies. Ten show known issues, and two failed.
One is a lab run that made too few versions on crowded cores, and passed when it had ten of its own. The other allows a closed model to move by 1% of its job, at 1.2 bits. In six more runs each, it failed three times here with at most 1.3%, and twice on 0.3.0 with at most 1.5%.
On that commit, `make demo` passed, the wheel trained outside the checkout, and three runs and backups of 0.3.0 gave their digests.

**On 24311781,** 24 new seeds of chaos passed, as did new seeds of all 23 kinds of simulation. Under Clang, ASan and UBSan passed 1,661 tests and a hundredth of the simulator's seeds, and TSan passed 1,489 tests.
Those runs left out `pace`, and TSan also the other suites in virtual time. `make sanitize` itself was not run.

**Leads that nobody has tried:**

- A far operator's `pin` may starve if the pins change faster than a round trip. `step(0)` moves a lone NumPy site's schedule.
- A stream with 5 bad files among 16 once also failed two sound ones.
- Uploads to a bucket, real systemd and real pods got no test from outside.
- A spare may overwrite a copy that 0.3.0 made of another history.
- A NumPy site that is reset during a wait for samples writes to its arrays, which a loop with its own copy would undo.
- A checkpoint's fetch of over 10 s may let a new site join at an old version.
- Under `datasets` 5, a shuffle with no buffer may number files wrongly. DeepSpeed's `OneCycle` may get another momentum in its first step.
- Seen once: with every `fsync` at 0.7 s, `promote` took over 50 s. A link with a ninth of the budget slowed a small model's versions threefold. Two sites of a stream exited with 1 under faults.
- A branch on the main run's addresses may send `restore` to the main run.
- Seen once: the restart of a hub that was left behind slowed the run tenfold for 15 s. Wide regions behind a thin relay had fetched nothing after 120 s.
- Seen once: `catch_up` reached 100 while the run stood at 10, by counting refused steps. A `ChainedScheduler` that was made after its optimizer's load had a tenth of its rate.
- On a device, a load that is noticed one step late may lose a batch.
- A drained run took 66 to 100 s to stop when a head outlasted its majority. With a million values and 400 ms for each fsync, a handover took 130 to 160 s.
- The leader once passed a wrong region's first delta, which could vouch for a wrong site elsewhere for S versions.
- Accelerate's stateful loader with workers raises an error on two chained sets. A failed sample may keep a Trainer from ending with its `passes`, once a second phase has opened that set.
- Seen once: `islice` took exactly all batches of a loader with workers, and the loop kept the gradients for a step on another set. The last batch was trained, and came again.
- Seen once: a non-voter on slow disks had no restore after 60 s. `history` briefly listed one version fewer after a restripe, in two runs.

## The third audit, for release 0.2.0

The audit learned to restore a version, to cut a budget to an eighth so that sites train from a sketch, and to follow each update's fate.
It now takes an update's age from what its site had seen, and works out every share from the receipts.

No run lost, forked or misapplied a version, gave work more than its discount, or passed a budget. Some waits passed the audit's own limits.

| Seen at | Finding | Cause | Fixed in |
|---|---|---|---|
| 9a76e9a | A hub with a full link was still 10 to 20 versions behind after 100 s | The leader made room by using fewer bits, and shortened the period to match. Buffers take 32 bits regardless | 2ea1f56 |
| 9a76e9a | The same with two stripes, and `status` called its link too thin | A stripe that lent its share for fetching made the whole link look a quarter as wide, so fetching waited for the sketch | c2f03b9 |

### On separate machines

Sixteen virtual machines made four regions, each with three for its hub and one for its sites. Three regions voted. Round trips were 80 to 200 ms, with
up to 0.3% loss. Power cuts dropped unsynced writes. Several clusters ran at once.

- **Drawn, 300 s:** six power cuts of one machine, pauses, one-way cuts and three restores.
- **Long, 590 s:** six power cuts of all hubs, one while a region was on a sketch, one after a restore and one with a region's disks rolled back. Also three
  restores, one under a cut, power cuts of heads, a drain and an empty disk. A control whose `fsync` did nothing failed P1 at every cut.
- **Short, 260 s:** three power cuts of all, with a sketch, a restore, a cut and old disks.

| Commit | Run | Versions | Marks judged | Fates | Models from a sketch | Longest wait for a version, and for a region's work | Peak of budget | Alarms |
|---|---|---|---|---|---|---|---|---|
| dde04fe and both fixes | Drawn, K = 2, lossless | 483 | 176,048 | 12,503 | 109 | 4 s, 4 s | 93.6% | 0 |
| 559e7ab | Long, K = 2, lossless | 557 | 273,049 | 22,947 | 1,129 | 16 s, 31 s | 98.2% | 2 |
| | Long, K = 1, defaults | 711 | 235,025 | 21,923 | 1,763 | 6 s, 11 s | 98.0% | 0 |
| | Long, K = 3, S = 2 | 342 | 355,059 | 26,037 | 2,635 | 10 s, 25 s | 95.9% | 0 |
| 8517906 | Short, K = 2, lossless | 289 | 74,671 | 10,590 | 300 | 6 s, 15 s | 96.2% | 0 |
| | Short, K = 1, defaults | 309 | 77,199 | 7,557 | 0 | 2 s, 3 s | 98.4% | 0 |
| | Short, K = 3, S = 2 | 251 | 80,168 | 11,720 | 355 | 4 s, 6 s | 95.5% | 0 |

### On one machine

Its load was 100 to 390 on 32 cores, and 50 to 105 in the last two runs. A migrated run was begun by b76baea with its own clients, and then had a spoiled disk, a restore, a
stop of everything and a cut.

| Commit | Run | Versions | Marks judged | Alarms |
|---|---|---|---|---|
| 9a76e9a | `--seed 1801 --late 1 --lossless` | 247 | 51,342 | 17 s for a version |
| 9a76e9a | `--seed 1802 --regions 3 --stripes 1 --budget-mbit-s 4` | 347 | 48,776 | 37 s until a hub was ready |
| 9a76e9a and later, as the fixes were made | Seeds 1803, 1804 and 1807, mostly `leave_behind` and `restore` | 1,207 | 783,970 | 38 s until a hub was ready |
| 559e7ab | `--seed 1811 --late 1 --lossless` | 269 | 89,876 | 21 s for a version, 37 s for work |
| 559e7ab | `--seed 1812 --regions 5 --replicas 3 --stripes 1 --budget-mbit-s 4` | 320 | 233,212 | 33 s for work |
| 559e7ab | Seed 1803 again | 335 | 189,344 | 33 s for a join, 33 and 37 s until a hub was ready |
| 559e7ab | Seed 1801, `kill_two_stripes` seven times | 240 | 21,474 | 0 |
| 559e7ab | Migrated after a kill, lossless and with defaults | 259 | 44,072 | 0 |
| 3b6109d | `--seed 1821 --lossless` | 251 | 124,295 | 0 |
| 8517906 | Seed 1811, `bare_majority` and `kill_two_stripes` in turn | 323 | 67,946 | 0 |
| f1f8121 | Seed 1803 again, for 330 s | 497 | 99,689 | 0 |

A run migrated after a drain, with the first fix, had no alarm either. The lab's chaos seeds 66 to 73 passed at 559e7ab. Seed 1802 of the audit also drew 101 alarms of P3 from the old check, which knew no sketch. Of chaos with `--uneven --rot`, seed 1801 passed, 1802 was the
checker's mistake, and 1803 is below. [The checks that were corrected](changed-checks.md#after-98bbdac) are listed apart.

### Alarms that stand

- **A thin hub can slow everyone for a while.** In the long lossless run, a region that doesn't vote had an eighth of its link. The leader judged it now worth following and
  now not. While it was, room to catch up stretched the period from 0.6 s to 12 s, with the other links idle. That room is not weighed against the region's worth, and
  with fixed bits it is all taken in time. P7 names no time.
- **A hub that restarts on a thin link** fetches a checkpoint before it has a sketch. It admits no new site meanwhile, and its region's work may grow too old.
- **The long waits for a version on one machine** came while the audit's own threads stalled for up to 4.4 s, and a hub fails after 1.8 s. With less load, in the last
  row but one, the same faults passed. The waits until a hub was ready all followed a lag of 15 versions or more, and the longest was still 27 s in the last row.
- **Chaos seed 1803 held one delta's matrix 1.98 times.** Its marks were exact, and the other deltas of that version were at 1.55 to 1.68. All replicas were killed just
  after it, so the owners never corrected what the entropy codec had enlarged. P2 allows that. The lab allows it only for a restore, and we left the check as it is.

**Not shown.** No machine was destroyed, no clock jumped, and no migration ran on separate machines. The audit judges no value of a sketch, has no matrices, and has no
site on PyTorch. It never ran under one bit a value, where an owner hands its residual on.

## A short check of the new update rule, history and format 2

Between 476854c and 3335c90, on one busy machine, in runs of under two minutes. Lossless marks were judged by the audit, and by a
NumPy client and checker from outside this repository. That checker was taught closing versions, restores, fates and discounts.

| Runs | Faults | Marks judged | Result |
|---|---|---|---|
| Audit, seeds 9101 to 9103 | A stop of everything, kills, a pause, spoiled and old disks, cuts, a drain | 48,097 | All held but P3, whose check took a rebase for a new label. These records lack the discounts, so P3 is unjudged |
| Audit, seeds 9104 to 9106 | A stop of everything, two stripes killed, a stopped machine, a region cut off, a bare majority | 41,334 | All held, with 12 rebased deltas. One alarm was a share of 1.09, which the rule allows, and the check was corrected |
| Outside checker, two stripes | A restore while a region was cut off, a killed worker, a wiped hub, a paused head, a reboot of all | 11,936 | All held, and all 559 fates matched the ledger |
| The same, begun by b76baea and killed, twice | The upgrade, then a restore under a cut and a wiped hub. Once vectors and defaults, once matrices and set outer constants | 28,803 | All held |

- **Marks that were too large were no fault.** The outside checker didn't know the closing version's `outer_carry`. With that one term, a record
  with 1,047 alarms had none. Whitening was our first guess. It does change matrices where a region has several sites, but vectors are exact,
  and so are matrices with `outer_rate` or `outer_momentum`.
- **Python aborted at exit** if a daemon thread was waiting in `join` or `leave`. Fixed in 028028b.
- **P3's factor is an estimate when a head rebases.** Steps that were 7 versions old had 0.83, where the formula gives 0.63. No step older than S
  counted in full. The promise now says so.
- **The bits doubled on pure noise.** With one link of five at a fifth, steps grew from 1.5 to 2.9 MB and the period was 4.8 s. It was 2.8 s
  with a fixed `wan_bits`, and is 2.8 s by default at 3335c90, after 9f9517c changed that rule.

**Not shown.** No real power cut, revocation or loss spike. The audit's calm end was cut from 70 to 42 s, and its links peaked at 90% of
their budget. P8 was tested near its limit only by the lab, at 98.9%.

## The second audit

It worked from the docs. It added a Python client, marks in every stripe, hosts that can be cut from each other inside
a region, and checks of spares, stops, drains, changes, revocations and metrics.

### Making P5 to P7 strong

The first audit could pass them by owing nothing.

| Weakness | Now |
|---|---|
| A replica counted for P7 only while it said that it voted, so one that stopped voting owed nothing | It counts from its last vote until the audit reboots it or a spare takes a stripe of it |
| Only direct paths counted | Paths through one hub do too |
| One working site could hide another that was never let in | Each site must join, and keep getting receipts |
| P5 was judged by `status` alone, which misses a site that dials again within 100 ms | Also by the members of each round, and by the site's own lost connections |
| A slow `ss` left seconds with no beat, in which nothing was owed | Beats have their own thread, and the output says for how long each thing was owed |
| 20 s for a version and 45 s for a rejoin | 15 s and 30 s |

### What it found

| Seen at | Finding | Cause | Fixed in |
|---|---|---|---|
| 031e8a4 | A slow site's first update after it joined was refused as stale, against P3's text. If it was taken, it weighed too much | A site is called as it joins, so that update counted as one round however long the step took | ba27e4b |
| 031e8a4 | A paused head came back while its spare was fetching. Both gave the stripe up, and the spare fetched it all again: 19 s with a whole disk beside it | The head took the spare's announced incarnation for a successor, though the spare had just yielded | 98a3b95 |
| 166a846 | One `Reader` got version 325 after 329 | It reached a replaced head, which the docs allowed | e3faabf |

No run of a sound build lost, forked or misapplied a version, or passed a budget.

Two alarms were the checker's mistakes, and it was corrected. It owed versions to a majority whose hubs were both behind
while the only one with the newest version was down, which P7 excludes. And it took a revoked site's removal for an
eviction.

One alarm stands. At 61fbaf8, `--seed 32 --regions 6 --replicas 5 --late 1 --stripes 2 --seconds 900 --budget-mbit-s 5
--max-staleness 2 --silence-s 2` had two regions wait 32 and 43 s for their work to be applied. Three hubs were catching up
at once, and the run's period was 3 to 9 s, where the limit of 30 s assumes 1 or 2. One of them began fetching from three
checkpoints in turn. P6 names no time. The limit stays, and the run was not repeated.

### On one machine

`tests/audit/emulated.py`, on 32 cores at a load of 20 to 120. Runs took 7 to 13 minutes. "Owed" is in seconds, and
rounds are summed over the regions. T is 5 s unless given.

| Commit | Options | Versions | Marks judged | Stripes moved | Silences, longest stay | Rounds owed, longest wait | Versions owed, longest wait | Longest rejoin | Peak of budget | Violations |
|---|---|---|---|---|---|---|---|---|---|---|
| b77061b | `--seed 51 --late 1 --stripes 3 --lossless --seconds 790 --budget-mbit-s 12` | 597 | 82,885 | 13 | 48, 4.02 s | 2,391, 4 s | 695 of 735, 6 s | 9 s | 98.0% | 0 |
| b77061b | `--seed 52 --late 1 --stripes 1 --seconds 790 --budget-mbit-s 4` | 476 | 175,617 | 19 | 49, 3.99 s | 2,375, 5 s | 669 of 721, 6 s | 17 s | 98.1% | 0 |
| b77061b | `--seed 53 --regions 5 --lossless --seconds 790 --budget-mbit-s 14 --faults storm amnesia split_region lower_budget kill_two_stripes rolling_restart` | 530 | 222,848 | 28 | 84, 4.07 s | 3,432, 5 s | 664 of 731, 8 s | 17 s | 98.1% | 0 |
| b77061b | `--seed 54 --regions 5 --stripes 1 --spares 0 --seconds 790 --max-staleness 2 --silence-s 2` | 499 | 417,660 | 0 | 88, 1.61 s | 3,450, 2 s | 727 of 752, 13 s | 15 s | 98.5% | 0 |
| 4407463 | `--seed 21 --regions 3 --stripes 1 --seconds 500 --budget-mbit-s 4 --faults storm` | 350 | 45,999 | 33 | 23, 3.96 s | 1,287, 6 s | 375 of 457, 13 s | 13 s | 90.8% | 0 |
| 4407463 | `--seed 61 --late 1 --lossless --seconds 500` | 487 | 63,686 | 6 | 26, 3.93 s | 1,309, 4 s | 433 of 457, 6 s | 8 s | 98.1% | 0 |
| c5c8b71 | `--seed 71 --regions 3 --stripes 1 --seconds 460 --budget-mbit-s 4` | 377 | 52,643 | 10 | 27, 3.93 s | 1,173, 5 s | 375 of 410, 6 s | 14 s | 98.7% | 0 |
| c5c8b71 | `--seed 72 --late 1 --lossless --seconds 460` | 344 | 35,669 | 12 | 29, 3.95 s | 1,287, 4 s | 368 of 401, 6 s | 19 s | 97.4% | 0 |
| c5c8b71 | `--seed 73 --regions 3 --stripes 3 --lossless --seconds 460 --faults storm pause_machine rolling_restart cut_one_pair drain amnesia` | 297 | 36,689 | 24 | 23, 4.0 s | 1,089, 5 s | 318 of 419, 4 s | 10 s | 89.3% | 0 |

4407463 adds the fix to `Reader`, and c5c8b71 one to the client, for a burst of models. Earlier runs, with K from 1 to 3 and up to two spares: two each at 031e8a4, 166a846 and 708100b, one at 21af816, and three
at 61fbaf8. They found only what is above.

### On separate machines, at c70f68c

The product there is that of 4407463, so the later fix to the client was checked on one machine only. Twenty virtual machines of 2 cores made five regions, each with
three for its hub and one for its sites. Round trips were 80 to 200 ms, with up to 0.3% loss. Five clusters ran on them at
once. Power cuts dropped unsynced writes, and the runtime folder was emptied after each.

**Scripted, 600 s.** In order: a power cut of all hubs; one of a head for 20 s; a head paused for 16 s; a machine cut off,
powered off and rolled back; a region cut off, with a power cut inside; a head cut from its own region's machines; a one-way
cut, ended by a power cut of all, after which one region had old disks and two came late; a region added; a drain; a
budget lowered to a third, and a wiped disk under it; a revocation; a region's sites cut off; a rolling restart; one hub
alone reaching all; the added region removed; and a third power cut of all.

**Drawn, 380 s.** A fault about every 11 s: four power cuts of all hubs, six of one machine, pauses, one-way cuts, isolated
machines, and twice a full disk.

| Run | Cluster | Versions | Marks judged | Stripes moved | Silences, longest stay | Rounds owed, longest wait | Versions owed, longest wait | Longest rejoin | Peak of budget | Violations |
|---|---|---|---|---|---|---|---|---|---|---|
| Scripted | K = 1, 5 replicas, S = 2, T = 2 s | 533 | 177,651 | 0 | 74, 1.6 s | 2,794, 1 s | 563 of 602, 5 s | 16 s | 96.3% | 0 |
| | K = 1 and two spares, 3 replicas | 587 | 283,110 | 4 | 63, 3.97 s | 2,456, 3 s | 558 of 624, 5 s | 7 s | 98.3% | 0 |
| | K = 2 and a spare, 3 replicas, lossless | 566 | 171,689 | 5 | 63, 3.98 s | 2,395, 3 s | 560 of 624, 7 s | 11 s | 98.4% | 0 |
| | K = 3, 5 replicas, lossless | 628 | 141,393 | 0 | 69, 4.05 s | 2,718, 1 s | 561 of 602, 5 s | 13 s | 97.2% | 0 |
| Drawn | K = 1, 5 replicas, S = 2, T = 2 s | 321 | 174,196 | 0 | 43, 1.59 s | 1,693, 1 s | 343 of 381, 5 s | 9 s | 93.8% | 0 |
| | K = 1 and two spares, 3 replicas | 380 | 73,100 | 15 | 35, 4.02 s | 1,435, 4 s | 349 of 381, 2 s | 15 s | 87.2% | 0 |
| | K = 2 and a spare, 3 replicas, lossless | 377 | 79,424 | 17 | 31, 3.93 s | 1,436, 4 s | 352 of 381, 4 s | 15 s | 98.1% | 0 |
| | K = 3, 5 replicas, lossless | 316 | 103,142 | 0 | 39, 4.0 s | 1,666, 2 s | 338 of 381, 6 s | 10 s | 82.3% | 0 |

The fifth cluster was a control whose `fsync` did nothing. It failed P1 in both runs: no disk rebuilt anything.

**Not shown.** No machine was destroyed and no clock jumped. The models had under 300,000 values. No site ran PyTorch, and
no rank died apart from its site. Credentials' renewal and expiry, the live page and the alerts were not audited.

### That it can fail

`pytest tests/audit` falsifies a real record in 35 ways, and each must draw its own complaint. These builds, with one fault
each, were run behind the emulator:

| Fault | Reported |
|---|---|
| Trust an old disk | P1, P2, P4: a forked ledger, and two digests for version 19 |
| Apply a delta twice | P2, in 84 marks |
| Evict at 1.2 T | P5: a member for 5.87 s |
| Evict at T / 11 | P5, in 107 seconds |
| Never rebase | P6: 54 s for a region's work. P2: a receipt with no verdict |
| Never relay | P7: 26 s for a version |
| Overspend by a seventh | P8, at 112% |

Both evictions passed at first, because their runs were mostly drains, and P5 was not judged during one. It is now.
Overspending passed in two short runs whose links were never full, so a run tests P8 only if its peak is near 100%.

## The first audit

### On separate machines, at d6d31be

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

### On one machine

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
  same shards in the same order, so they can't help each other; that was fixed in 2f04c18f.

### That the audit can fail

`pytest tests/audit` falsifies a real record in 19 ways, and each must draw its own complaint. It also caught
builds with these faults of `tests/mutants/mutants.toml`:

| Fault | Reported |
|---|---|
| Trust an old disk | P1, P2, P4: a forked ledger, and two digests for version 5 |
| Apply twice | P2, in 414 marks |
| Evict late | P5: a member for 9.95 s, with T = 5 s |
| Overspend by a third | P8, at 106%, on links of 0.15 Mbit/s where the sound build used 85%. At 0.5 Mbit/s the links weren't full, and it passed |

### The lab's checker

Each of its checks has a forged record that makes it fail. These are looser than the promise:

| Check | Looseness | Outcome |
|---|---|---|
| P2's marks, P3's bases | A delta that counted fewer tokens than its receipts passed as rebased, and could then lose its marks or claim any base | Removed, since a rebase keeps nothing |
| P2, lossy | 30% and more, so a small delta can hide | Stays. Lossless runs are exact |
| P5, silent sites | T plus 1 s | Stays. The audit allows no slack |
| P5, slow sites | Excuses the removal of a site that lost a quarter of its time, even if the library took it | Stays. The audit has no such excuse |
| P1 | A restarted hub may show an older version | Within the promise, which is to sites. The audit forbids it, and never saw it |
| P6, P7 | Limits grow with the slowest site and the thinnest link | The promises name no time |

### Fault tests that were made more lenient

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

### 100 chaos seeds

| Commit | Seeds | Result |
|---|---|---|
| Before `3a9c423` | 19, 20, 27, 35 | P6: a region's work reached no version. A lagging hub was rebased again and again onto a version that was already too old; one slow peer held a fetch's oldest shards; and the beat left a thin link no room when round trips set the period. All three were fixed |
| `3a9c423` | 1 to 100 | 98 passed. In 58 a flapping leader blamed the others for its own silence and threw its cut away each time (P7). In 20 a wiped hub had no checkpoint to fetch in place of many lossless steps (P6). Both were fixed |
| `f5e42a9` | 26 to 100 | All passed |
| `f5e42a9` | 1 to 25 | 23 failed on time limits together, while other jobs stalled the machine: in those that we opened, sites were busy for 0.49 to 0.75 of the time, and most reported that the lab itself had stalled. Run once more, unchanged, all 25 passed |

### A check that could not fail under load

The audit's hub probe ran `ss -p`, which took 0.9 s on a loaded machine. Whole seconds then had no probe, nothing
counted as owed, and forged records with no rounds or no progress passed in one run of four. It now matches
sockets by inode. The audit's one-machine runs above were made before that fix, on a loaded machine, so they
say little about P5 to P7.

## Sanitizers, fuzzers and new seeds

The sanitized builds were of c2b9082, on 32 cores at a load of 40 to 300. To build in time, most files had `-O0` or `-O1`.
No Python, PyTorch or GPU code ran under a sanitizer.

| What ran | Result |
|---|---|
| 729 C++ tests under TSan | No report. Two store tests timed out at 300 s. `Stripes.AStalledDataConnectionRemovesTheSite` lost its site to a T of 0.5 s, and passed 10 of 10 at a lower load |
| 737 C++ tests and 42 simulator seeds under ASan and UBSan | No report. One store test timed out, and passed in 203 s at a lower load. One test skips itself there |
| `stripes.toml` under each | One finding each, below. With the fixes, no report and no broken promise |
| `smoke.toml` with the language model, 35 s under each | No report |
| Each fuzzer for 90 s | Nothing, in 2.3 million inputs to the codec, 1.2 million cluster files, 2.5 million ledgers and 24,000 disks |
| 3,900 seeds from 710001, of every kind, at 8517906 | Two failed, below |
| 460 seeds from 720001 at 4d81cdf | All passed |

Only the lab's runs found the first two faults, so run it with the sanitized programs too.

- **Asio had two allocators.** It picks `aligned_alloc` only in a file that includes a standard header first. In the lab's site,
  memory from `new` reached `free`. The build now sets the choice.
- **A worker took two locks in both orders,** the peers' and a link's. One thread did both, so it could not deadlock. Hellos are now read outside the peers' lock.
- **`block_codec.cc` stalled both ASan builds.** Clang had used 235 s of CPU on it and GCC 136 s when we gave up. It now has `-O0` there.

The two seeds still fail at f1f8121, and their limits stay.

- **`--kind stripes --seeds 710125`: a kept version doesn't spread.** Three hubs on links of 5 to 10 kB/s stay a few versions behind the only replica
  to the end. A hub fetches history only when it lacks nothing else, so version 8 has one copy. Fetching it sooner would take from their catching up, and was not tried.
- **`--kind hubs --uneven --seeds 710063`: stopping all 20 hubs takes 73 s,** against a limit of 60. The last versions are cut again three times, twice for a hub with 460 bytes a second.
  Given the time, every hub ends with its work judged.
