# Thirteen billion values

## The problem

Halvard's size had never been run. The machines at hand were virtual, with 8 GB of disk that a power cut acts on. So a hub
is 64 stripes of 203M values: three checkpoints and their steps take 6.8 GB. With 256 shards, each stripe deals four among
three regions, and its busiest link carries 12% more than an even deal.

| What didn't fit | Options | Kept |
|---|---|---|
| A site, at 170 GB | One process a site, with the model in a file; ranks | Ranks, which agree on each step over a socket |
| The observer's snapshot and the export, at 52 GB | Fetch only some shards, and trust the others' digests; fetch all, and keep some | The second. It needs nothing of the hub and checks every byte, but each part takes the whole transfer |

**These machines are slow in three ways.** Each machine's traffic goes through a tunnel, which carried 2.3 Gbit/s from one
peer in a small cluster and 1.2 to 1.6 in all in the large one, for half a core or more for each Gbit/s. The first use of
memory takes 5 s a GB, and freed memory goes back to the host. And some lose up to a whole core to their neighbours.

## The first run

`scenarios/thirteen-billion.toml` with `headwater-lab hosts`, once. The programs were `1192b02` with the resuming, joining
and first-touch changes below. Hubs had 195 machines of 3 Zen 5 cores (one spare had 8), and three sites of 128 ranks had 48 of 6
cores. Round trips were 80 to 200 ms, with 0.1% loss and packets of up to 60,000 bytes. Only the hubs held the 10 Gbps budget. The
rule and the bits were the defaults.

| | Measured | Goal |
|---|---|---|
| Versions in 640 s | 77 | 50 |
| Period p50 / p99 | 7.6 / 24 s, or 3.7 times the 2.08 s that its bytes need | 1.3 times. **Missed** |
| Round p50 | 8.0 s, where the steps take 3.2 | |
| The leader's head loses power for 12 s | Its region's work counts again after 89 s | 45 s. **Missed** |
| A stripe's machine is destroyed | After 196 s | 45 s. **Missed** |
| A hub's own CPU | 0.92 cores a stripe at the median, or 59 a region: 34 ns a value and round | |
| Its machines | 65% busy at the median and 88% at most, over half of that outside the hub | |
| A stripe's memory and disk | 6.9 GB at the median and 7.5 at most, or 34 and 37 bytes a value; 5.7 GB | |
| Peak share of a budget | 94% | 100% |
| Export of version 70, in bf16 | Three parts of 8.7 GB, one from each region, in 296 to 372 s. Each had the ledger's digest | |
| Promises | **P2 and P6 were broken**, as below. The others held. The matrices' replay couldn't judge 60 deltas | |

**The network inside the regions set the pace.** A version needs a new round. A site's machine sends 520 MB and takes 430 MB
in each, which is 2.6 and 2.2 s at 1.6 Gbit/s. The fold then waits for the slowest of 64 stripes. From a seal to its receipt took
6 to 8 s, and the wide-area links were about a quarter full.

**P2.** In version 52, the marks of both deltas were missing from about 40 of the 64 stripes. A hub was catching up, so the
leader had cut the bits to under 0.5. An owner's sums of such coarse pieces are sparse and all of one size, and their frames
overflow. Blocks then wait by chance, also the one with nearly all of the frame's squares. What waits at an owner is dropped
when the shard gets another owner.
- The waiting was reproduced in the codec alone, in up to 10 frames of 40. A block with 16 times the mean squares now never waits, and none did.
- That the shards moved just then is inferred: no record has the owners. Two marks in one frame differed in four stripes, so no whole slice was lost.
- After a step of under one bit a value, the residual now follows its shard to the next owner, at 4 bits (`Combiner::HandOver`). In `tests/stripe/handover_test.cc`,
  under 2% of its squares are then lost, where all were. It is sent once, and dropped after a restore, after S versions, or if the shard has moved again.
- Putting it into the old owner's next delta was not tried. It would have to be divided by a share that isn't known yet, sites would train from that enlarged copy, and a region with no sites seals nothing.
- From one bit up it is still dropped. Few blocks wait there, and we didn't want to spend 4 bits a value on a link that may have lost its shards for being slow. That trade was not measured.
- The simulator, set to 0.3 to 0.8 bits for this, passed 200 seeds of hubs. With stripes, 4 of 260 seeds missed the limit on progress, and 3 without the handover. The first 60, which had all but one of those, passed on links 8 times as fast.
- **Not shown:** that this mends the 13B run, which was not repeated. One small run at 0.3 bits with two partitions passed both before and after. A crash of the owner still loses its residual.

**P6.** A restarted hub had no round for 50 and 34 s, where the checker allows 20. It waits for 52 GB from a site.

The hosts' own programs were paused for 5 minutes after the end, since the export took longer than `--linger-s`. Hubs ran on.

## Bottlenecks, as they moved

The rehearsals had 4 stripes of the same size, one site of two ranks a region, and a sixteenth of the budget. One run each.

| What limited it | What was done | Gain |
|---|---|---|
| After a restart, a site gave its model, and then fetched the same bytes | Ranks that hold the given model fetch nothing | From the gift's end to rounds: 39 s, now none |
| A hub that recovered before the gift had arrived threw it away | It adopts no version until then | With the others here, work counts again 47 and 48 s after a power cut and a lost machine, in place of 83 and 93 |
| One thread first touched each large vector, and copied a site's model | All cores do | The gift: 33 s, now 23 to 27. The sites' machines also changed |
| Only 16 ranks fetched a model at once | The limit counts sites | Not measured by itself. 128 ranks still took 66 to 102 s to join |
| At 13B, the mesh's thread copied a checkpoint's shard of 406 MB in one go, and its peers gave up on it | Chunks are joined as they come | Not run at this size. The cause is read from the code and the logs |

**The spare's 196 s.** It fetched at up to 113 MB/s until its sessions ended, 17 s in. It then took steps in place of the checkpoint, and
had all of that only after 133 s. All stripes then applied 35 steps together, and its first delta came 28 s after it served.

**At 4 bits** the bytes need 7.4 s, and four versions came 18.8 s apart, so that run was stopped. Each stripe's link was full for 9 to
11 s and then idle for 8. With four shards a stripe, versions didn't overlap, and each phase waited for the slowest of 192 machines.

**The marks hid the matrix.** At 1.2 bits, a mark set the step of the frame that also held the marked matrix, which then
arrived versions late. The replay took that for a wrong weight in two rehearsals. A frame of noise now lies between them.

**Ranks could stop for good.** The first test of ranks on one machine hung. A rank that doubted its first step for a load skipped a
seal that the others made, and they never planned another. Doubt is now part of the plan, and a seal that is still skipped is made up for.

## Intake

`scenarios/intake.toml`: 12 sites of 96M values, and stripes on machines of 2 cores. One stripe ran on each of the four in turn. No run
broke a promise.

| M values a second | 4 stripes | 1 stripe | Over their mean | Over the slowest |
|---|---|---|---|---|
| The programs of the 13B run, 45 s | 864, 922 | 282, 384, 333, 254 | 2.9 | 3.5 |
| `35a1e35` and a few later commits, 30 s | 691 | 109, 269, 179, 147 | 3.9 | 6.4 |

The second row's lone stripes were probably still warming up, so it doesn't count, and **the goal of 3.4 is missed**. The slowest machine sets a
round's pace: it was 92% busy, and the fastest 60 to 64%. Of a lone stripe's two full cores, the hub had 0.7, and most of the rest went to the tunnel.

## What to try next

- Keep the other stripes' vectors when one machine is lost. The gift and the replay would then be of one stripe.
- Fetch checkpoints in pieces smaller than a shard, and ask again as soon as a session ends.
- Run it again with `c2f03b9`. Here a hub that lent its budget to a spare was probably taken for a thin link, and the run dropped to 0.25 bits.
- Machines tell each other their claims ten times a second. With 65 of them, an idle one-core machine spent 40% on its tunnel.
- The mesh still has one thread. It was not the limit here, as each stripe's share was 156 Mbit/s.

## `plan`

It took a round to be the longest of its steps, its upload and its download. But a site is called only after the last fold, and seals
at a step's end, so a round holds a step, an upload and a fold, in whole steps. With that and refitted costs, `bench/run check-plan` gives:

| Calculated against measured | `--lan-mbit-s` | Period | Round | Memory | Cores |
|---|---|---|---|---|---|
| The three rehearsals | 600 | +6, +2, -10% | +3, -3, -4% | -16, -23, -9% | +28, +11, +36% |
| 13B | 400 | -15% | -20% | -16% | +30% |

The link is a quarter of what a site's tunnel carried in each cluster, since it serves four stripes. With 600, the 13B period is 37% short.
The model was fitted with these runs in sight. **Cores miss the 20%:** the costs are those of a Zen 3, and the measured means include outages.

## The second run

**The question.** Recovery has been rebuilt with [shifts](shifts.md) and [warm spares](warm-spares.md), but was measured only at 10M values on 4 stripes.
Do all promises hold at 13B values, through a power cut and a lost machine? Does a struck region's work count again within 5 periods?
One machine can't answer that: the three hubs and their sites need 1,950 GB of memory.

A pilot comes first, with a sixteenth of the stripes at their full size, which still needs 120 GB. Its questions are how few machines the sites can have
before their links alone break P6's limit, and whether the copies fit the disks.

The pilot broke P6, on spares of 3 cores that were full. A second pilot asks whether spares of 8 cores and stripes of 4 are enough, before a thousand cores are spent on the answer.

### Rehearsals

Each row is one run. Stripes have 203M values, except in the first row. Times are seconds from the fault, and P6's limit comes to about 25.

| Run | Fault | Rounds go on | Work counts | Broken |
|---|---|---|---|---|
| One machine, 3 regions, stripes of 25M | A reboot and a lost worker | | | Nothing |
| One machine at a load of 196, 1 region | A lost worker | 16 | 39 | P6 and P7, with no version for 34 s |
| Pilot 1: 4 stripes and a spare, of 3 cores each | A power cut of the leader's head | 61 | 76 | P6 |
| | Two lost workers | 29, 28 | 52, 58 | P6, twice |
| Pilot 2: stripes of 4 cores, spares of 8 | A power cut of a head | 21 | 30 | Nothing |
| | A lost worker | 27 | 39 | P6 |

- **A returning head undid its spare's work.** In pilot 1 the spare needed 25 s to load its copy. The old head waited only 12 times `takeover_s`, or 24 s, and took the stripe back.
  The other hubs needed 4 s to find it, so it took itself for cut off, and gave the stripe up again. A spare with a warm copy now gets 144 times `takeover_s`.
  `ReturningHeadOfAWarmSpare` tests that. Later spares loaded within 24 s, so no real run has needed the longer wait. The false cut-off was [mended later](#after-the-second-run).
- **A full machine never catches up.** In pilot 1, one stripe's machine was 97% busy before its region's fault. That hub then showed 4 new versions while the run made 20. We blame its cores, but did not profile it.
- **The only snapshot had one try, with a timeout of 4 s.** The second rehearsal and pilot 1 lost it, so P2 went unchecked in the model's bytes. It now has ten tries, and a timeout of 30 s.
  The first rehearsal had none either, since `headwater-lab run` kills the hubs of a synthetic model before that snapshot.
- **Our wrong guess** was that larger spares would meet P6. They cut the load from 25 s to 9, but the gift then set the time.

### The result

The scenario ran once, unchanged. The programs were `06fb37b0` with the two fixes above. Workers had 4 cores, heads and spares 8, and each site had 32 machines of 3 cores.
That is 291 machines and 1,092 cores, against 246 and about 870 in the first run, so the two runs don't compare the programs alone.
The lost machine was frozen, cut off and killed, and its disk was left out of the checks. Only the heads had the disks of 8 GB that a power cut acts on.

| | Measured | First run | Goal |
|---|---|---|---|
| Promises | **P6 was broken twice.** The others held | P2 and P6 | All hold. **Missed** |
| Work counts after the leader's head loses power | 92 s, or 16 periods | 89 s | 5 periods. **Missed** |
| Work counts after a worker is lost | 66 s, or 11 periods | 196 s | 5 periods. **Missed** |
| Versions in 640 s | 110 | 77 | |
| Period p50 / p99 | 5.9 / 11.1 s | 7.6 / 24 s | |
| Round p50 | 4.4 s | 8.0 s | |
| Peak share of a budget | 97% | 94% | |
| A stripe's cores and memory, at the median | 1.38, and 7.4 GB | 0.92, and 6.9 GB | |

Sites were busy for 0.77 of the time, and 0.99 of their work counted. P2 was checked in the marks of version 110. The matrices' replay couldn't judge 3 deltas. The model was not exported.
Two heads each had no room for one step, on their 8 GB. Machines refused a copy for lack of room 49 times.

| Seconds from the fault | Power cut | Lost worker |
|---|---|---|
| The spare holds the stripe | 2 | 2 |
| The head asks a site for its model | 9 | 7 |
| The hub serves a version | 21 | 48 |
| Another machine has been silent for 2 s, and the gift is dropped | 34 | |
| The head asks again | 38 | |
| Rounds go on | 70 | 35 |
| Work counts | 92 | 66 |

**What the machines set.** The two gifts that finished took 32 and 28 s, where 52 GB need 1 s at 400 Gbps. In pilot 2, a gift of 23 s had about 2 s of copying at the site,
15 s of transfer to the slowest stripe, and 5 s for the first use of R, A and P. The machines' network and memory also set the round, and so probably the period.
The lost stripe's copy was on another worker, and the spare borrowed its 2.7 GB in 43 s, while it also took its part of the gift.

**What the design set.** A shift drops R, A and P on all 64 stripes, so the gift waits for the slowest of 64 machines, and each uses fresh memory again.
Near the end of each gift, several machines went unheard for a second or more. One was silent for about 3 s, and the former head, now a spare, took its stripe. That cost 36 s.
A spare keeps only four copies, so 60 of the 64 stripes need a loan.

**What to try next.** Survivors should keep their regional vectors, so that the gift is of one stripe. That was turned down when it saved 1.2 s at 10M values.
A smaller step is to keep only the vectors' memory between shifts, which we expected to save the 5 s, and perhaps the stalls.

## After the second run

Two small causes were removed. **The gift is still the whole model, so we expect P6's check to fail again at this size,** and made no third run.

### The first use of memory

Each stripe made R, A and P only once the whole gift was in, which took 5 s in pilot 2. We built two remedies, and timed them in turn on one machine, three runs each.
The hub had 3 stripes of 80M values, and shared 4 cores with its site and the emulator. Other jobs loaded the machine. The site's link had 1.2 Gbit/s, so the gift's bytes need 6.4 s.
The figures are seconds from the head's request until rounds go on.

| Design | A worker restarts | The head restarts | Mean, less 6.4 s |
|---|---|---|---|
| As before | 8.2, 9.0, 8.2 | 8.7, 8.8, 9.1 | 2.3 |
| Survivors keep the vectors' memory between shifts (`ee1ceaf8`) | 7.9, 8.0, 7.9 | 8.0, 7.8, 8.2 | 1.6 |
| **Every stripe makes its vectors while the gift is on its way** | 7.0, 7.2, 7.3 | 7.1, 7.3, 7.3 | 0.8 |

A stripe's peak memory was 2.9 to 3.1 GB in all runs, and no promise was broken.

**Our wrong guess** was that keeping the memory would save all of that time. The gift waits for its slowest stripe, and after every fault one machine is new and has kept nothing.
Survivors must also still fill their vectors with zeros. The chosen design helps the new machine too, and hands nothing from one shift to the next.
It can hide only as much as the transfer takes, so a very fast link gains less. `Stripes.AllMakeTheirVectorsWhileAGiftIsOnItsWay` and `PreparedVectors.*` test it.

### The false cut-off

A holder gave way after 3 s without a link, and in pilot 1 the other regions needed 4 s to find it. We don't know why they took that long:
on one machine, a restarted head was found in time even with round trips of 1 s, since its spare's scouting slows down too.

A holder whose work begins now waits 10 s for its first link. To time that, a head of 50M values was restarted while the other hubs had a wrong port for it.
The figures are seconds until the region's work counts, in three alternate runs on loopback.

| The others find the head | Before | With the wait |
|---|---|---|
| After 4 s | 8.2, 9.0, 9.0, by a takeover | 5.8, 5.8, 5.7 |
| Never | 8.9, 8.7, 8.8 | 15.0, 15.3, 15.2 |

So a machine that starts with a broken WAN costs 6 s more, and its rounds of that time are lost: 6 updates were refused, against 1 or 2.
We chose the wait because that cost is fixed, while a needless takeover costs a load and a gift, which grow with the model.

The draft in `ee1ceaf8` counted the 10 s from a machine's first work on its stripe. But a worker's links begin anew under each head, and a holder that has been found needs no more patience.
`UnfoundHolder.*` tests both.

### What is left

**Why keeping the values is harder.** This was from reading the code. [It was built later](kept-rounds.md).

- A survivor's P can stand for its part of the gift only if it has the very round that the site holds. A fault during a fold leaves the survivors one round ahead of the site.
- A difference can't be taken back bit for bit. So the survivors must also keep their last differences, and the next shift must send them, or the gift is whole after many faults.
- `Ask` names no stripes, and the head doesn't know what its workers kept. So the site's protocol, the client and the head all change.
- At this size, 7 to 9 s pass before the head asks, and the spare's loan took 43 s. Even a gift of one stripe would probably miss the goal of 5 periods, or 30 s.
