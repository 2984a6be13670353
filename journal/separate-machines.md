# The lab on separate machines

## The problem

On one machine, sites, hubs and the emulator share 32 cores and one page cache. That can't show whether
stripes add capacity, what 1,000 real trainers do to a hub, or what a power cut does. The audit in `tests/audit`
runs anywhere, but has no scenarios, no language model and no figures.

| Choice | Instead of | Why |
|---|---|---|
| Each host derives the plan, and acts by the clock | A controller that sends orders | A controller's links would be cut with the rest, and each host would need a port that runs commands |
| Merge into the record of one machine's run | A second checker | Every check and figure is then the same code, with the same tests that it can fail |
| A record for each life of a host | One record | A reboot restarts the monotonic clock |
| The operator lists the power cuts, and the record dates them | Taking any broken-off record for a power cut | A crash of the lab would then pass as a fault |
| The observer on the hub's last machine | On the head, or on a site's host | It outlives a dead head, and its snapshots take no CPU from a trainer |
| Netlink for the sockets' counters | `ss`, or packet filters | Hubs run at 98.8% of the budget, so a 5 s window must be timed to a few tens of ms. Filters need root |

The counters were compared with the emulator's on the same packets: three hubs in namespaces, 7.7 Mbit/s,
120 ms, 0.1% loss, 40 s.

| | Sockets | Emulator |
|---|---|---|
| Bytes out, by hub, in MB | 46.79, 50.57, 50.54 | 46.85, 50.67, 50.61 |
| Bytes in | 46.66, 50.53, 50.36 | 46.77, 50.70, 50.52 |
| Peak share of the budget | 0.984, 0.986, 0.987 | 0.981, 0.987, 0.987 |
| Queue delay, in ms | 100, 115, 115 at p99 | 59, 90, 100 at most |

So bytes are low by up to 0.4%, and delays are high.

## Bottlenecks, as they moved

The rehearsals ran on 54 machines: all 40 of the hubs, one region with its 120 sites, and one site in each other region.
[The manual](earlier-figures.md#separate-machines) has the hardware and the final figures.

| Step | Busiest stripe, of 4 cores | Period p50 | What held it |
|---|---|---|---|
| 8 steps a round, no faults | 38% | 3.58 s | A round of 3.2 s is the shortest period |
| 6 steps, a power cut and a partition | 55% | 3.96 s | One stripe's share of a link |
| Shards dealt within each stripe, the same faults | 55% | 3.47 s | The links, 94% full on every stripe |
| 1,000 machines | 53% | 3.68 s | The links; catching up; late in the run, the adaptive beat |

**Uneven stripes.** After a region came back, the period stayed at 4.3 s with links 76% full. The kernel's counters by machine
showed that region's four stripes at 48, 74, 74 and 98% of their shares. The leader kept a shard with its owner unless that owner
was ahead, so a returning hub got its shards at the end of the vector. With one stripe that costs little. With four, the last one
can't borrow the others' budget. Shards are now dealt and timed for each stripe, and no owner falls two behind.

**What is left.**
- A fault costs its region more than it lasts: 48 s of work for a power cut of 27 s, and 58 s for a partition of 35 s. While a hub
  catches up, everyone's period doubles.
- The spare never served. It had 23 MB to fetch through a quarter of the link, and the dead machine was back first.
- With 960 sites, drift fell to 0.7 of its peak at a constant learning rate. The adaptive beat takes that for a decay, which fits the
  last 80 s: a period of 4.5 s, with links 72% full. Whether that cost any loss was not measured.

## Intake

In M values a second, with the ratio to one stripe. All runs are listed, in their order.

| Stripe's machine | Sites, values, step | 1 stripe | 4 stripes | Ratio | Broken with 1 stripe |
|---|---|---|---|---|---|
| 1 core, hub at nice -10 | 24, 32M, 200 ms | 66 | 238 | 3.6 | P6: 12.7 s without a round |
| 1 core | The same | 77 | 249 | 3.2 | P6: 11.7 s |
| 1 core | 18, 12M, 100 ms | 82, 86 | 248 | 3.0 | |
| 1 core | 60, 8M, 50 ms | 73, 64, 88, 111 | 219 | 2.6 | P5, on the second |
| 4 cores | 30, 16M, 100 ms | 270 | 633 | 2.3 | |
| 4 cores, 1 Gbit/s | The same | 86 | 227 | 2.6 | |
| 4 cores, 1 Gbit/s | 120 sites on 4 stripes | | 191 | 2.2 | |
| 4 cores | The same | | 738 | 2.7 | |

No run with 4 stripes broke a promise. The first two ratios don't count, since their baselines did. In the first, the lab had raised the
hub's priority, which probably starved its machine's tunnel. It no longer does that on a hub's own host.

- **The slowest stripe sets the pace.** In the fourth row the stripes were 98, 82, 70 and 55% busy. Alone, those machines had taken
  73, 64, 88 and 111. The first was also the head.
- **Links are used one way at a time.** At 1 Gbit/s, a round's bytes take 0.96 s each way on 4 stripes (calculated), and a round took
  2.08 s. One stripe took in 69% of its link against 45%, probably since it had more sites than credit, so that uploads and downloads
  overlapped. The guess that more sites would give four stripes that overlap was wrong: they took less.
- **Not tried:** letting a site upload its next update while its model still arrives. A hub that is sized for its rounds never
  reaches this limit, and sites kept a busy share of 0.98 or more in these runs.

**An open fault.** One-core hubs at full load removed up to 35 running sites a run as silent, and they dialled again. In one more
run, which removed 7, we read the hub's sockets each second. It had retransmitted 3,329 segments, and sockets that had received
nothing for 2.5 s were mostly empty, which points to the tunnel. But twice one held unread bytes, so the hub is not cleared. No site was
removed as silent by a hub of 4 stripes in the runs whose logs we searched, the one of 1,000 machines among them.
Since `b77061b`, a site is not called silent while its bytes lie unread. These runs came before it, and were not repeated on
separate machines. On one machine, one run of `intake.toml` with the hub pinned to one full core removed no site.
