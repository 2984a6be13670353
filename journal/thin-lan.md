# The main job on a LAN with four stripes

## The problem

The goal was the main job's loss, to 1%, with each stripe and site on 308 Mbit/s. Twelve sites send 10 MB each at
8 bits, which takes 0.82 s through four stripes, and the model takes as long to come back. A round is 0.8 s.

Busy never suffered, as nothing waits. The loss did. In `headwater-study` (300,000 values, loss at step 1,196,
seeds 1 and 2) each step by which a model comes later costs 1.4% to 2%, and the codec costs nothing:

| Bits inside a region | Steps a round | Steps until the model is back | Loss |
|---|---|---|---|
| 32 | 2 | 1 | 1.769, 1.759 |
| 4 | 2 | 1 | 1.771, 1.757 |
| 4 | 2 | 2 | 1.795, 1.792 |
| 8 | 4 | 4 | 1.886, 1.888 |

## Options

Times are medians of one region of 12 synthetic sites, for 20 s on a busy machine. With no cap, a round took 0.79 s and
a seal was answered in 0.28 s.

| Option | Round | Seal to model | Outcome |
|---|---|---|---|
| 8 bits | 1.56 s | 2.18 s | About 7% of loss, by the study's last row |
| **4 bits with a zero level** | 0.94 s | 1.07 s | Kept. 4.6% at full size |
| 2 bits, four levels | 0.80 s | 0.80 s | Free in the study (1.956 against 1.958 at step 596), and built. But with no zero level, a third of a block's largest value shows in values that nothing touched, and error feedback takes it back under another weight. The lab's marks failed. Withdrawn |
| 2 bits, three levels | | | 1.979 in the study, which is most of what it could gain |
| 3 bits with a zero level | | | Free in the study, but it saves only a quarter of the bytes. Not built |
| Sites keep 0.3 of an update that is in flight | | | No gain: 2.042 against 2.040, with rounds and replies of 3 steps |
| Fold and publish chunk by chunk | | | Would overlap the two directions, but an update could then be in a model only in part. Not built |
| Send a model to a few sites at a time | | | Calculated to save 0.14 s on average. Not built |

So the goal is missed. Four links can't carry the bytes in under 0.42 s each way, and nothing that we tried hid that.
What is left is more stripes, sites that pass a model on to each other, or outer constants that follow this delay.

Four bits are the default only with stripes. A hub of one process keeps 8, since sites of release 0.1 know no other
width. They were tried on the stand-in alone; an optimizer whose steps have heavier tails than AdamW's may want 8.
Buffers keep 8 bits because one block can hold a counter beside a variance a thousand times smaller.

## The second bottleneck: a stripe's share of the WAN

With 4 stripes, `scenarios/pace.toml` took 3.8 s a version in place of 3.15.

- A chunk was 6 ms of the link, and at a quarter of 7.7 Mbit/s that is one packet. Framing and acknowledgements then
  raised a version from 2.89 MB to 3.18. With four packets it was 2.82 to 2.92.
- Two stripes of the four finished about 0.7 s after the others in every version. Shards were dealt evenly over the vector but not
  within each stripe, and a stripe can't use another's share. Each is now dealt by itself.
- We first guessed that deltas were sealed too late. Sealing earlier gained nothing, and made the work older.

With both changes it took 3.4 s. The rest is unexplained. A much thinner share is still costly: 1M values on 0.77 Mbit/s
took about 7 s a version with 4 stripes and 3.8 s with one, before these changes, and a share that thin keeps chunks of one packet.
## Again, with whitening

Whitening raises the small directions of a round's mean, and the codec's noise with them. So 4 bits on the way up, free
before, now cost 3.6% of the steps. On the way down they still cost nothing, since that error is fed back within a round.
The two directions got a setting each, and a 5-bit codec was added: it costs 0.7% on average over two seeds, for 63% of
the bytes of 8. [The manual](earlier-figures.md#bits-inside-a-region) has the table. Two bits now have a zero level and a
signed step, and are allowed for models only.

A step more of delay costs 7.6%, far more than any of these. So `plan` asks for stripes until both transfers fit a step.
Overlapping the directions is still not built: the screen must see a whole update before any of it is folded.

Single runs of the main job on an idle 32-core Zen 3, just before the two settings were split, reached the target in 127 s
with no LAN at 4 bits. With the LAN they took about 172 s (4 stripes, 2 bits) and 178 s (6 stripes, 4 bits). That is 1.4 times
as long, and **the goal of 1.1 is missed**, in part because the LAN's emulator fills that machine.

In one region on a busy machine, a seal was answered in 1.18 s with 4 stripes at the default bits, and in 0.76 s with 8 stripes
and `model_bits = 2`. Without a LAN it is 0.28 s, so even then a model comes a step later.

## Again, with a cheaper data path

On the idle Zen 3, seed 1, one run each (`304770a` and one change to sites), with `--set lan.rtt_ms=5 --set lan.mbit_s=308
--set hub.stripes=8 --set hub.model_bits=2`:

| | No LAN | LAN |
|---|---|---|
| Time to the target | 109.1 s | 146.6 s |
| Busy | 0.967 | 0.923 |
| Round, and period | 0.82 s, 3.2 s | 0.96 s, 3.9 s |
| From a seal to its model, mean | 0.37 s | 0.90 s |
| Threads of hubs, and of the emulator | 8.2, 0.6 | 12.2, 3.6 |

That is **1.34, and the goal of 1.1 is still missed**. `plan` advises 10 stripes at the default bits, which was not run at full size. Three things add up: 64 hub processes and the
emulator fill the machine, stripes lengthen the period, and the model comes over a step later.

To see the network alone, we ran two regions at an eighth of the values, rate and packet size, with 10 stripes, for 28 s on a loaded machine.

| | From a seal to its model, mean |
|---|---|
| No LAN | 0.24 s |
| LAN | 0.86 s |
| With CUBIC in place of BBR | 0.83 s |
| With packets a sixth as large | 0.81 s, with sites short of CPU |
| With the emulator's queues ten times as long, as a diagnosis only | 0.67 s |

The bytes need 0.38 s. So about 0.2 s seems to be lost packets: each connection's first window holds its whole part, and a queue takes half of them. Pacing
a site's connections together would be the next thing to try. Overlapping the two directions could save at most another 0.17 s, and was not built.
