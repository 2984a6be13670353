# What twelve stripes on shared links cost

## The problem

The main job's form `lan` took about 1.35 times as long as `plain`, and the goal is 1.05. Sites were only 0.77 to 0.92 busy, so we took the gap for CPU.
**Only about a quarter of what now remains is CPU, and the goal is still missed.**

## Results

These ran on a Zen 3 machine of 32 cores, with the commit before the changes below and the one after them in turn. Every run kept its promises.
The host was short of cores during seeds 82 and 83, and a little during the first run before. Seed 83 has no run before. Cores are from seconds 50 to 90 of seed 81.

| Form | Seconds, from seed 81 on | Busy | Turnaround, s | Steps until a merge | Period, s | Cores: hubs, sites, emulator |
|---|---|---|---|---|---|---|
| `lan`, before | 165, 177 | 0.81, 0.73 | 0.77, 0.75 | 3.2, 3.1 | 3.8, 3.9 | 11.5, 14.2, 3.5 |
| `lan` | 135, 155, 149 | 0.92, 0.80, 0.81 | 0.43, 0.49, 0.49 | 2.3, 2.5, 2.5 | 3.8 | 11.1, 15.1, 2.8 |
| `stripes` | 118 | 0.975 | 0.14 | 1.4 | 3.8 | 11.3, 16.2, 0.5 |
| `plain` | 103 | 0.975 | 0.16 | 1.3 | 3.1 | 7.3, 16.4, 0.3 |

So `lan` takes 0.82 and 0.87 of its earlier time, in two pairs. On another day the earlier code had taken 159, 137 and 142 s, so only runs that take turns can be compared.
A part of the gain is a cheaper emulator, which no user has. `plain` didn't move.
Those runs also had fewer stances, which [we then took back](#what-the-changes-cost-under-faults).

To time the product's gain by itself, we later let two commits take turns that both have the cheaper emulator. They ran `lan` on seeds 171 to 173, and kept their promises.

| Code | Seconds | Busy |
|---|---|---|
| d2d9440, with only the cheaper emulator | 180, 147, 148 | 0.74, 0.86, 0.88 |
| 1e6945d, with paced uploads and fewer wake-ups | 139, 136, 138 | 0.88, 0.89, 0.90 |

The host was short of cores in the run of 180 s, so that pair says nothing. **The product's own gain is 7%,** in each of the other two pairs.

## Where the remaining 1.32 goes

| Cause | Cost | How we know |
|---|---|---|
| Starved sites | 6% | Busy is 0.92 against 0.975 |
| A model comes 0.9 steps later | 8% | The rest of `lan` against `stripes`. The bytes alone need 0.22 s, or 0.55 steps |
| A period of 9.5 steps in place of 8 | 4% | `headwater-study` at 1M values |
| The ends of stripes cut panels | 2%, and growing with the run | The study at 10M values, with 48 sites and `--stripes 12` |
| Not explained | 8% | `stripes` takes 1.15 times as long as `plain` |

Each row is from one seed. The period and the panels are costs of scaling 13B values down to 10M: eleven cuts leave 5% of the stand-in unwhitened.

## Uploads lost packets

A site uploads to 11 stripes at once, and together those connections overfill the queue of its link. One lost packet then holds up the whole round.
The trials had one region on 3 cores of a crowded Zen 5, one run for each figure.

| Way | Turnaround, s | Sites' packets sent again, a second |
|---|---|---|
| As before, with BBR | 0.40, 0.74, 0.83, 0.86 | 2, 34, 66, 183 |
| CUBIC | 0.59 | 13 |
| Send buffers of 120 kB | 0.36 | 1 |
| A fixed limit on each connection, 1.2 times its share | 0.38 | 0 |
| **A limit from the quickest upload so far** | 0.40, 0.36 | 0 |

Small buffers made a site's link thread wake four times as often, and would slow a long path. A fixed limit needs the link's rate.
So a rank now times each upload by the kernel's counters, and spreads the next ones over 0.8 of the quickest. A limit that followed recent uploads could feed on its own delay.
A hub of one stripe is never paced. In the whole job, sites sent 43 packets a second again, in place of 430 to 510.

The emulator's packets of 65,000 bytes make this loss worse than a real network's. With 9,000 bytes, a run took 0.58 s, and 0.48 s with small buffers.

## Waking costs more than the work

A profile of one region gave a quarter of the CPU to the stand-in, a quarter to arithmetic, and the rest to about 10,000 wake-ups and 9,000 packets a second. No function stood out.
CPU time varied by a tenth between runs, so the counts are the surer figures.

| Change | Gain by itself, for one region |
|---|---|
| A follower hardly beats. In this trial, machines also told their stance 5 times in the silence limit, in place of 13 | With both, that thread goes from 0.26 to 0.13 cores, and hubs' packets from 6,100 to 4,300 a second |
| A reader sleeps until the rest of its chunk has come | The sockets' threads run 2,100 times a second in place of 2,600 |
| Queued frames share a write, and a model's header goes with its first chunk | About 200 packets a second fewer |
| The emulator ticks every 2 ms where all paths are longer | A LAN wakes 510 times a second in place of 1,750. The whole WAN goes from 0.29 to 0.16 cores |
| The mesh takes no nap that ends just before a poll | 5% fewer wake-ups |
| A seal fetches its next values while it codes the last | 14.5 to 12.1 ms for 10M values, in a loop of its kernels |

[Waking for a whole chunk had been turned down,](data-path.md#options-that-lost) since unread bytes excused a site's silence. The hub now asks whether the socket is readable, which the start of a chunk doesn't make it.

## What failed, or was left

| Idea | Result |
|---|---|
| Whitening the tiles beside a stripe's end, as panels of 32 rows | Ahead at step 60. At step 196 the loss is 1.995, against 1.972 without and 1.961 with one stripe |
| 1 bit a value, to keep the period at 8 steps | Costs 4%, as the longer period does |
| The seal's hint in a merge | 3% of a merge |
| A seal and a merge in pieces of 1,024 values | 26% and 20% of them, but a run is coded as one. Not built |

Stripes still add 4 cores: 1.6 on the links between machines, 1.1 in the mesh, 0.6 on the control threads, and the rest in sockets and polls.
`plain` needs 93 s [in virtual time](echo.md), so its goal of 92 s needs a change to the rule. The bad day and a large stripe's CPU were not timed again.

## What the changes cost under faults

These costs are calculated from the code, and were not timed.

**Fewer stances left less slack, so we took them back.** With the default `takeover_s` of 2, a machine told its stance every 0.4 s in place of 0.15 s.
A pause of 1.6 s could then lead to a takeover, where 1.85 s is needed. A stance could go stale after a pause of 0.6 s in place of 0.85 s.
The saving was under 0.13 cores a region, which matters only where one machine runs the whole cluster. A follower still hardly beats, since its silence decides nothing.

**A link that widens is followed over several uploads.** Each upload may take 0.8 of the quickest time so far, whatever the model's size.
A link that becomes ten times as wide is full again at the eleventh upload. The time lost is under four of the slow uploads.
A link that narrows keeps the old limit, so its uploads behave as if unpaced. Paced uploads have not run at 13B values.

**The emulator's longer tick only adds delay,** of up to 2 ms each way. Queues and drops still go by the kernel's timestamps.

## Faults in the middle of a paced upload

The pace is a limit on each data connection, which the kernel keeps. No upload waits for another, and the pacer has no permit that a fault could strand.
Each stay at a hub begins with no limit, so a site that returns, or gives a model back to a new hub, sends at full speed.

The changes first had tests of only the pacer's arithmetic. An upload on loopback takes under 0.08 s and is never paced, and the simulator has no sockets.
`tests/region/paced_uploads_test.cc` puts a thin relay before each stripe. It waits until the kernel shows a limit, and stops one stripe's part halfway.

| Then | What the test requires |
|---|---|
| The part goes on after a while | Another site's rounds go on meanwhile. The site stays joined, and each step counts once |
| The part never goes on | The site is removed, joins again, and each step counts once |
| The data connection breaks | Each step counts once, and the new connections are paced |
| The site falls silent | The site is removed for its silence, and returns with its work |
| The site dies | No stripe has any of the torn update |
| The hub's stripes die | The site uploads to their successors, which all get the same sum |
| The link widens, with no stall | The limit goes |

For real processes, we ran `headwater-lab chaos --seed 73105-73110 --stripes 4` with `--set lan.mbit_s=6 --set lan.rtt_ms=5 --set lan.mtu=1500`.
In six samples, `ss -ti` showed a limit at 71 to 100% of the sites. All six seeds kept their promises. Neither they nor the tests found a bug in the pacing.

**A broken data connection still ends the site's whole stay.** Dialling only that connection again is no small change.
The stripe would have to keep the rank's place, and both sides would have to agree where a half-sent update and a half-sent model go on.
Today's way needs none of that and loses no step. But every rank dials all its connections again, and one that misses over six rounds may need a whole model.
