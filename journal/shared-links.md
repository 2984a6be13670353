# The main job on shared links

## The problem

The headline figure, 108 s, came from a run with no limit inside regions and hubs of one process. Neither is Halvard's case. A hub of 13B
values needs about 12 machines, and they stand in data centers whose 400 Gbps their sites use too. The lab's `[lan]` gave each hub machine a
link of its own, which no member would buy. `plan` made the same assumption. It would approve 12 stripes in one data center, and it let
more stripes make a round shorter than a site's own link allows.

## What was built

Ports of the emulator could already share a link, since a hub's machines share the WAN's. So a placement is only the link that each port is
given: `apart`, `at-sites` or `together`. Packets between two ports of one link skip it.

We considered one process that stands for 12 stripes, behind a link 12 times as wide. It would leave the sites their cores. But it hides
both the stripes' own costs and the sharing, and the table shows that those are most of the gap. It is still a way to see the network alone.

`plan` got the data center's link as a second limit. We first meant to reuse `--lan-mbit-s` for it. But a machine's card may be narrower than its
data center's link, and a site of many nodes is not bound by that card, so they are two numbers.

## Measured

The hubs of 2d58fcf, with the lab of 64d5c0b, on an idle Zen 3 machine of 32 cores. Forms took turns, on seeds 11, 12 and 13, with default bits. Each run kept
every promise, and the emulator lost no packet. Cores are from seconds 50 to 90. A turnaround is from a round's last seal until its model arrives.

| Form | Seconds | Busy | Period, s | Round, s | Turnaround, s | Steps until a merge | Cores: hubs, sites, emulator |
|---|---|---|---|---|---|---|---|
| One process, no limit | 109.7, 107.9, 107.3 | 0.98 | 3.2 | 0.82 | 0.16 | 1.3 | 7.2, 16.8, 0.5 |
| 12 stripes, no limit | 146.8, 140.7, 137.6 | 0.88, 0.89, 0.90 | 4.6 | 0.88 | 0.26 | 1.9 | 15.8, 14.1, 0.6 |
| 12 stripes, at the sites | 173.4, 171.7, 171.9 | 0.82, 0.83, 0.79 | 4.6 | 1.08 | 0.65 | 2.85 | 14.4, 13.0, 3.8 |
| 12 stripes, one link (seed 11) | 342.4 | 0.99 | 4.5 | 3.1 | 3.9 | 13.0 | 11.4, 11.7, 3.0 |

So the honest headline is **172 s, or 1.59 times the old one**, against a goal of 1.05. We expected about 1.35, as with 8 stripes on links of their own.

- **Stripes alone cost 1.30, with no limit on any link.** They more than double the hubs' CPU for the same values, which starves the sites (0.89).
  They also stretch the period from 3.2 s to 4.6 s, though no link is full (0.97 of the budget at the peak).
- **The links cost 1.22 on top.** The bytes need 0.29 s a round, and the turnaround grows by 0.39 s. That is a step more until a merge, which should cost 7%.
  Most of the rest is the emulator's 3.2 more cores, which come out of the sites' (0.81).
- **One link costs 2.0 times the spread placement,** and 3.2 times the old headline. Here the sites are busy, so that is the network's doing alone.
  `plan` calculates transfers of 3.5 s for this placement, and the run's turnaround is 3.9 s.

The shares of starvation, period and delay were not separated by runs of their own.

## What to try next, in the order of these figures

1. A striped hub's CPU. Each stripe has 0.83M values, so what doubles must be a cost for each message, connection or thread, and none for each value.
   [Half of it is gone](data-path.md#third-pass-what-a-stripe-pays-for-being-a-process).
2. The period with stripes. Each of the 12 has a twelfth of a 7.7 Mbit/s link, 256 shards don't deal evenly, and hubs' own messages are a larger part.
3. The emulator copies each LAN packet three times, and runs the receiver's TCP inside its own write.
4. Rounds that close by a clock, with 2-bit models.
