# Whose loss jumps after a fault

**The problem.** P6 said that a rejoin causes no loss spike, and the README admitted jumps of up to 27 times. Those jumps had been measured at sites.
The lab's bound of 5% is on acknowledged versions. Nobody had measured both in one run, and the lab didn't look at the version that ends an outage.

**The method** is `bench/run outages`. Three regions of two sites train a linear network of two layers under Adam, in steps of 15 ms, on real hubs behind the WAN emulator.
Each site writes its held-out loss after every step, and the lab evaluates nearly every version. A rise is a loss over the least before it.
The machine was busy, so the same fault falls on somewhat different steps in each run.

**The job must be harsh.** With a `tanh` network whose loss halved in 300 steps, nothing rose over 1.7 times. Even the linear network showed almost nothing for a fault at 5 s.
A jump needs a loss that falls many times during the fault, since the error is a fraction of the fault's progress, and is measured against the little that is left.
So the fault now comes where the loss halves every 45 steps.

## What we found

[The guarantees](../docs/guarantees.md#the-loss-after-a-fault) have the final figures. The large jumps are all at sites, which train from a prediction.
We had guessed that versions never rise. They did, whenever an outage was not recognized as one: its work then got the usual gain, overshot, and rose for about five versions.

| Change | Fault | Before | After |
|---|---|---|---|
| A delta is long by its steps, with no limit of 2 s | All links are cut for 1.5 s | Versions rose 1.71 and 1.56 times. With an earlier cut, 1.23 and 1.00 | 1.00 in all 6 runs |
| The same for an update in its region | One hub is killed for 1.4 s | Its sites rose 2.5 times, and versions 1.03 | 1.0 and 1.00 |
| | All hubs are killed for 1.0, 1.2 and 1.4 s | Sites rose 3.5, 4.7 and 3.5 times | 1.9, 2.3 and 1.2 |

The last two rows are one run each. The limit of 2 s had been added so that a region with fast steps wouldn't pass for an outage, and neither would a busy machine's stall.
[The ledger's pace](bugs/return-passes-for-outage.md) has told the first apart since. And a stall in which all regions make over 45 steps is an outage.
The cost is that a job with steps of a few milliseconds loses its momentum at such a stall. Jobs with steps of over 44 ms never met the limit.

A region now also discounts a long update from the age of S, as [the end of the outage's gain](bugs/outage-gain-undoes-discount.md) allows. That was not measured by itself.

## What is open

[An outage of only a few versions](bugs/short-outage-is-late-work.md) still gets the gain, and versions then rose up to 1.8 times.

The jumps at sites stay. [Two attempts](bugs/far-work-is-added-elsewhere.md) to keep a region on its own model failed, and one of them gave a wrong answer.
We didn't trace the largest jumps here, after a missed heal. Before these changes that case rose 50 and 119 times, with the cuts at other steps, so we can't say whether it got worse.

## Again, with the dithered codec

One run of each case on 0ec83f8, with four benchmarks side by side on an otherwise idle machine.

| Fault | Versions | The worst site |
|---|---|---|
| One hub killed; all hubs killed | 1.00; 1.00 | 4.3; 4.1 |
| One region cut off; all links cut | 1.00; 1.00 | 3.6; 3.2 |
| A missed heal | **1.11** | 188 |
| An outage of a few long versions | **1.27** | 2.6 |

So a missed heal is a second case in which versions pass the bound of 5%. It is open, and untraced: we don't know whether the codec or the timing of the cuts made the difference.
