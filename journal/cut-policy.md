# One policy for weak regions

## Problem

The leader had a special case each for thin, late, refused and far-behind hubs, and all of them made everyone wait. In the lab,
with five regions, one link at a fifth took the period from 3.2 s to 9.0 s, and its region still kept only 0.14 of its work.
One process that restarted every 2.5 s stopped all versions for 62 s: each new process was at once made an owner again.

## What a region is worth

Every hub needs every step, and a link at a fifth takes 5 steps' time for one where a period is 1.7. So something must give. We ran
the stand-in in virtual time, before whitening: 300K values, five regions of six sites, 8 steps a version at 1.2 bits. Figures are the
steps to the loss that the first row has at its steps 240, 400 and 560, as a ratio, averaged over those and two seeds. "Own text" is
one seed with `--data-skew 1`. The coarser variants were a throwaway patch of `lab/study`.

| One link of five is thin, and | Time to a loss | Own text |
|---|---|---|
| It isn't | 1 | 1 |
| A. All periods are 2.9 times as long, which a fifth needs | 1.22 | 1.22 |
| B. All steps have 0.4 bits, which a fifth needs | 1.23 | |
| C. That region alone trains from a stream of 0.4 bits, with error feedback | 1.033 | 1.034 |
| D. Its work is lost | 1.048 | 1.046 |
| All periods are 1.25 times as long, which half a link needs | 1.020 | |
| All steps have 0.8 bits | 1.053 | |
| All steps have 0.25 bits | 1.39 or more | |
| Everything has 0.6 bits, at 0.55 of the period | 1.017 | |

We expected B to be nearly free, and had designed for it: it keeps every copy exact, the period unchanged and all work. It would
have met every figure for goodput and period, and made training 23% slower. What counts is the bits a second, however they are
divided into versions: each 1% more time for a bit costs about 0.11%. A fifth of the tokens is worth under 5%.

So at a fifth, C is best, and it beats D by 1.5% of the run's time. We built D, with B for links that are nearly wide enough.
C's region would train from a model that is no version, under a version's number. Its hub could not serve that version or vote, and
each owner would keep a residual for it that no restart may lose. That is a second data path and a weaker P4 for 1.5%, and only while
a link is under 0.4. It would be worth more for a region whose text really differs, which this corpus doesn't show. It would also end
the wait after a long cut.

The constants of `worth.cc` come from this table: time grows with a version's steps plus 65, and falls by 0.19 of the tokens that are
added. We use 0.25, and grant any region a third of a period, since it may have data that no other has. Without that floor, two of 28
regions at half a link were left behind. Neither constant has been measured with whitening.

## Results

Real processes behind the emulator, with synthetic sites, one run each on a busy machine. All predate the rule that raises the bits
when deltas don't line up with the momentum.

| Case | Before | After |
|---|---|---|
| Five regions, one link at a half | | Period 3.2 s, and that region's goodput 0.97 |
| The same at a fifth | 9.0 s, 0.14 | 2.8 s, 0.17 |
| 28 regions, three at a half | | 2.8 s, 0.97 at a mean discount of 0.70 |
| 28 regions, thin links and a cut of four | 6.2 s | 2.8 s |
| A crash every 2.5 s | A gap of 62 s | Of 6.3 s, with a period of 4.7 s where 3.7 is usual |
| Five regions, one cut off for 20 s | | Goodput 0.98, at a mean discount of 0.92 |
| Eight equal regions | 3.2 s | 3.2 s |

The goodput after a cut comes from discounting old work instead of refusing it. A region's work counts in full again later than it did:
108 s after a cut of 90 s, where doubling everyone's period took 67 s. So the room for catching up now grows with the lag, from 1.5 to
2.3 steps for each new one. That was tuned in the simulator, and not measured with real processes.

## What the simulator found

| Fault | Cause | Now |
|---|---|---|
| Several hubs chased one holder for ever | The room for catching up counted only the fetcher's link | It counts the sources' too |
| A recovering replica on a thin link never finished | That room was bounded by one version's worth | It is an investment, bounded by 200 versions |
| A current hub never sealed again | It was always a little late for the moment to seal, and cuts no longer wait at the last chance | After a missed cut it seals at once. So cuts start to wait only when half the tokens are in |
| Three hubs of four never caught up with a lone holder | They had restarted often, and got no room during a probation of 80 s. Their 200 versions ran out meanwhile, unused | Room is withheld for at most 20 s after a failure, and those versions don't count. The 20 s are a judgement, and were not tuned |

By reading, we also found that a hub that is left behind adopted nothing, so its sites never heard of their loss. It now drops work that is
too old every 10 s.

## Later

- C is now built, as [a sketch](sketches.md).
- A hub that had used up its 200 versions of room got no more. On a link of about a half it could then never gain, which breaks P6. P7 held, since versions that
  stop leave the links free. Room now comes again at once if the hub gained or has begun to move, and else after 800 versions.
- The simulator found that a dead process's late report hid its successor from the leader, which then stopped before that one's work was judged.

`headwater-lab chaos --uneven` ran seeds 1 to 100 at 381adb8, on a machine with a load of 40 to 480, and 96 passed. Seed 69 was [a real fault](old-work.md#the-exact-age).
In 11 and 84 the lab recorded stalls of its own of over 2 s, and sites fell silent on loopback. Seed 10 has 100 hub processes, which didn't start at a load of 400.
Three seeds at a time in one session starve each other, since the kernel shares the CPU by session: 4 of 5 then failed, all with such stalls.

With sketches, 50 of those seeds ran, mostly small ones, and 48 passed, 11, 69 and 84 among them. Seed 10 broke P5 among nine stalls at a load of 440. **Seed 2 is open:** a matrix
held a delta 1.35 times. It was the last that its hub sealed and had applied before it restarted, so what the codec added was never taken back. The check allows
for that only after a restore. The record bears the reading out:
- Of 176 deltas that can be measured to 6%, the median is 1.00 times its weight and the next largest 1.09. This one is 1.35 in both stripes, ten standard deviations out.
- Its hub went down at 14.2 s, it was applied at 14.9 s, and the next delta, which held the correction, never was.
- The excess has a quantizer's shape. It is about 0.5 of the delta's rms on values of 0.5 to 1.5 rms, and about none beyond 2.5. Work that counted twice would grow with the value.

The record can't tell the lift from the level's centroid. Nothing was changed: a smaller lift would alter every run, and the lift is worth 5% of the steps. So such a crash can still fail the check.

**The period's p99** of 4.8 s in the main job is not explained. A run has about 40 versions, so it is the longest gap. With 10M values and 16 synthetic
sites it was 3.5 s, at a load of 400 and across a checkpoint. With the real model it was 4.5 s at 381adb8: one late version, not at a checkpoint, and the next came after 2.0 s, so no link time
was lost. A later run with timers had 3.7 s in 55 versions. There, fsync took under 0.1 s, the vote 0.35 to 0.47 s and applying under 0.2 s, and what varied was when the slices arrived. We suspect
hubs that wait for the CPU.

## Left

- A replica that is left behind still counts as one. If the majority comes to need it, versions stop until it has caught up.
- With 28 regions on links of 1.6 Mbit/s, hubs at half a link hover a few versions behind, and steps were near 0.6 bits for half of a run.
- After an owner's link falls to a fifth, the leader cuts again as soon as the hub's estimate falls. Before that rule the gap was 11 s.
