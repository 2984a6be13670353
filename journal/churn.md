# Machines that fail every few seconds

`bench/run recovery churn` strikes one of 42 machines in 6 regions every 7.1 s. The goal is that 0.90 of each region's work counts. It kept 0.54, and one version was cut ten times.

## What was wrong

We [had blamed](warm-spares.md#churn-a-missed-goal) the cut that each fault makes again. So we logged each cut with its owners and their links' rates.
A new cut with five owners takes 3.5 s, which fits between two faults. Three other things made it take over 7 s.

| Cause | How it showed | Change |
|---|---|---|
| A failure within 80 s of a probation's end doubled the next one. Each region fails every 43 s | After three minutes, only three hubs owned shards | That time is 15 s |
| A hub that began a shift reported no version while it loaded its model | The leader took it for far behind, and it got no slices | It reports the version that it last showed |
| A spare whose copy was on another machine asked the other regions for the stripe, in the 0.4 s before its loan began | Every hub lent a fifth of its budget for 4 s. The leader saw slower links, and moved shards twice | With spares, a stripe waits 1 s before it fetches a checkpoint or an old step |

## What each change gained

In virtual time, 6 hubs of 4 stripes had the benchmark's mix of faults. The figures are means of 8 seeds. That world has no loans, so it can't show the third change.

| Build | Work that counted | Worst region | Longest gap of any seed |
|---|---|---|---|
| Before | 0.71 | 0.60 | 109 s |
| Probation | 0.79 | 0.72 | 29 s |
| And the reported version | 0.80 | 0.74 | 10 s |
| The same, on 12 new seeds | 0.80 | 0.74 | 11 s |

These are single runs of real processes. The first had 4 cores and lasted 350 s. The others had 24 cores of a busy machine, and lasted 330 s with the same faults.

| Build | Work that counted | Worst region | Versions |
|---|---|---|---|
| f775a9e | 0.54 | 0.47 | |
| The first two changes | 0.69 | 0.68 | 56 |
| All three | 0.81 | 0.77 | 69 |

## What failed

| Tried in virtual time | Result |
|---|---|
| Shards stay with the owners of the abandoned cut, however unevenly they then lie | 0.80 against 0.80. The old plan already moved hardly more than it had to |
| That, and no probation after a first failure | 0.81 against 0.80, which is within the seeds' spread |
| Hubs that are a few versions behind own shards too | 0.77 against 0.78, with gaps of up to 58 s |

An earlier trial of a shorter probation had shown no gain. It restarted whole hubs, so no leader lived long enough to remember a failure.

We did not build a cut that keeps its slices. Every slice holds a piece of the lost hub's delta, and that delta counts whole or not at all.

## Why the goal is still missed

A hub that loses a machine drops its unjudged work: the sealed delta, and the open one. By calculation that is about 1.8 periods. Each region has six such faults.
So even at the calm period of 3.1 s, a region would keep only 0.90. Each fault also wastes the part of a version that had been sent, and the measured period was 4.8 s, which gives 0.84.

To do better, the work must outlive its hub. A site could keep its updates until their verdicts, and offer them again. That needs about another copy of the model at each site, and changes P2 and P9. [A later attempt](resending.md) spoiled the model.

Two ways to a long stall remain, both seen only in virtual time:

- After a gap of over 45 steps, the next version ends an outage and has 8 bits a value. It takes about 20 s, so it may never finish between two faults. [A later trace](bugs/restarts-stop-versions.md) found other causes.
- Three of five heads are lost for good before the first spare has recovered. That is more lost disks than P1 covers.

## The leader's head

In one run with the first two changes, the region's work counted again after 15.6 s, against a goal of 15. The spare had the stripe after 2.1 s, voted within 7 s and served after 10.1 s.
It had missed a step, and the two other hubs owned all shards, so their links had little room to send it. Its first delta then just missed a cut.

## A failing seed

At 5cc80ce9, `headwater-sim --kind hubs --spares --seeds 20848` fails with "no progress after the faults ended". Versions go on. But a hub that doesn't vote is still fetching steps 38 versions back,
and lacks two of the ledger's older entries. The seed passes at b81419cf, and we don't know which later change made it fail.

A later trace at f413578d showed that the hub is current, and doesn't need those steps. It asks for each new step while the leader is still pushing it, and the requests that we read were never withdrawn.
So the leader's catch-up lane stays about 27 versions behind, and the answers about old entries come last in that lane.
A hub withdrew a request only if it had sealed the payload. It now withdraws each request that it no longer wants. The seed passes with that, and `FetchingTest` has the case.
Old entries [no longer come last](bugs/old-entries-come-last.md).

In `--kind sites --spares --seeds 20526` at c7c55d73, one site of three ranks gets a single update applied after the faults, while the other sites go on. The cause is unknown.
