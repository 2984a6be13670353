# Rounds that close by a clock, and overlap

## The problem

Each step of delay inside a region costs about 7% of the steps to a loss. On [shared links](shared-links.md) a model came 2.85 steps after its seal, against 1.3.
Rounds also grew from 0.82 s to 1.08 s, since the head called nobody until the last round was folded. For the same reason, rounds of one step were impossible
wherever an upload takes much of a step.

## The design

A site is called for the next round as soon as it has delivered. [The manual](../docs/internals/design.md#rounds) has the rules. Two updates in flight touched more than the rounds:

| What assumed one update | Now |
|---|---|
| A held update kept its site from being called | The site's next update waits behind it |
| A faulty offer was refused at once | Its receipt would overtake the first, and a model would claim to settle both. It waits |
| A site heard of a refusal before its next seal | The second update holds the first one's coding error, which for a huge update could pass the screen. It is refused too |
| Ranks told a new hub of their newest update | They also tell of a refusal of the one before, so all ranks get one fate |
| A site was told its past once it had nothing unsettled | That moment may never come. The hub waits only for what it took before the site connected |

## What each change gains

The main job at 1M values, with a LAN of 30.8 Mbit/s and one hub process behind a link 12 times as wide. Seed 41, one run each, side by side on 8 idle cores each.
An earlier study had 112 s with no LAN, and 117 to 126 s with the LAN and the old rounds. Our own run of the old rounds failed to start.

| | Seconds | Round, s | Seal to model, s | Steps until a merge | The same for a mean step of the update | Hubs' cores |
|---|---|---|---|---|---|---|
| A strict clock, two steps, 4 bits | 120.9 | 0.80 | 0.63 | 1.84 | 2.46 | 1.34 |
| With 2-bit models | 123.0 | 0.80 | 0.52 | 1.70 | 2.30 | 1.34 |
| And the hub's choice, which was one step | 116.2 | 0.45 | 0.54 | 1.79 | 1.92 | 1.82 |

So the clock alone gains nothing that one run shows. Two bits save a sixth of a step, which is below the noise in seconds, and make room for rounds of one step. Those gain 4 to 5%.

Where an upload takes 6 or 9 s, as in `bench/run uneven thin-lan`, rounds went from 9.7 and 11.4 s to 5.7 and 9.0 s. The work's mean discount went from 0.37 and 0.29 to 0.46 and 0.31.
That is one run each, on a crowded machine.

## The strict clock lost

We first closed every round an upload after its deadline, by the upper quartile of the last round's uploads. We expected 3% of the updates to miss.
In the plain main job a round had 10.6 of 12, and the run took **115 s, where earlier ones took 107 to 110**. The likely cause is that an offer also waits for its seal, and for a step that overruns.
A miss costs its site two steps, and the next seal too.

So the step of slack stays, and so does the early close. Only rounds of one step on thin links have no slack. There a site is also called at once,
since a timed call gave 1.13 steps an update where 1.03 is right. The table above is from before these two changes, and the full-size job on shared links has not been timed with them.

## How the hub knows that it has cores

A fold's time doesn't say. With 12 stripes a fold is short even on a full machine, and the head's orders wait in the links' queues. So the head reads the idle time of its own cores,
and takes its workers to be alike. Rounds of one step begin at 45% idle and end at 10%. The thresholds were not swept.

## Two bits on other models

The jobs of `bench/run rule` in virtual time, with the codec's levels and its feedback added to each region's model. These are final losses, by seed.

| Job | 4 bits | 2 bits |
|---|---|---|
| `transformer` | 1.819, 1.814, 1.798 | 1.814, 1.820, 1.804 |
| `muon` | 1.831, 1.829, 1.835 | 1.834, 1.820, 1.827 |
| `fine-tuning`, `lora`, `rare-words`, `window-sgd` | 2.170, 2.586, 0.3000, 1.936 | 2.171, 2.583, 0.3004, 1.929 |

No difference is larger than that between seeds.

## The work that a thin LAN keeps

One run of `bench/run uneven thin-lan` kept 0.943 and 0.907, where 2d58fcf kept 0.966 and 0.957. That is no loss of work. In our runs of both, every fate of the thin region was "applied".
The figure counts steps up to two periods before the end, and misses those still in flight. With rounds of 10 to 13 s, where the run's end falls moves it by 0.04 to 0.055. It also includes `busy`.
Divided by `busy`, two pairs of runs side by side gave 0.92, 0.88, 0.96 and 0.96 for 2d58fcf, and 0.95, 0.93, 0.98 and 0.97 for dc7ad35. With overlapping rounds it was 0.98 and 0.96.

## Not built

- **Sending each tile as it is folded.** The head must hear from all stripes before it names a model, and on shared links the earlier study found only 1.5%.
- **Credit for two updates of each site.** At 13B values a stripe stages 12 updates, so uploads would wait during a fold. The hub would measure that, and keep two steps.
- **Pacing a site's connections together.** Eleven connections overfill their link's queue, and 2 to 5% of a connection's bytes were sent again.
