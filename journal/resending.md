# Sending lost work again: built, and not kept

Sites kept their updates until the verdicts, and sent lost ones again. That counted each update at most once, and still [spoiled the model](#why-it-was-not-kept).
[resending.patch](resending.patch) is the whole attempt, with its tests and checkers. It applies to d1bd0857.

## The problem

A region's unjudged work lives only in its hub's memory. So it is refused whenever the hub crashes or [loses one machine](churn.md), when [a head returns to its spare](bugs/returning-head-drops-rounds.md),
and when [a stop hears no leader](bugs/stop-without-a-leader-loses-work.md). The loss is always told, but with a fault every 7 s it is a fifth of all work.

## The options

Only the last was built. The others were judged by reading.

| Option | Against |
|---|---|
| Survivors keep A, or a stop writes it to disk | A delta counts whole, and a lost machine's part is gone. Each of the three cases would need its own mechanism |
| Take the work from the site's P | P also holds work that was applied, and the two can't be told apart |
| Offer each lost update again, one in each round | Fresh work waits behind them. Their codes take 5 bits a value for each of some dozens of updates, and without bound in a cut |
| Tell the loss, and send the steps as a new update | A program that has heard "refused" may train those samples again |
| Ranks agree on it in the `StepPlan` | Programs of 0.3.0 combine plans by themselves, and wouldn't know the new field |
| **Keep a sum for each delta, and let it ride with the next update if all ranks offer it** | A site must make another step |

## The design

[An earlier reading](kept-rounds.md#why-lost-work-is-still-not-sent-again) saw four obstacles.

- **Memory.** A rank sums the codes of updates whose receipts name one delta, at 8 bits. Without receipts it sums all that one hub took, but for the newest three. It keeps at most eight such pieces.
  Safety doesn't rest on that grouping: a piece is offered only if every update in it is known to be lost, and is dropped at any other fate.
- **Ranks must agree.** The head decides, in the credit. Each offer has a digest of the lost updates' names, and the head takes them only if all digests match. A mismatch costs the fresh update nothing. The training thread and the device have no part in it.
- **A fate is final.** `LostWork` holds the news of the loss back from the program and from the samples' account. It then passes on the carrier's receipt and fate, or the loss. Later verdicts wait behind it, so fates still come in order.
- **The verdict comes late.** The upload has the older base, so P3's discount applies to all of it. The head takes no lost work over 4 S + 3 versions old, so that it can't get the carrier refused.
  The meter sees only the fresh steps, since a burst of tokens looks like a miscount. An update that the size limit cut back isn't kept, as a sum would hide its size.

## What passed

Three regions, and one hub after another is killed for 0.5 s. "Without" is the same build, with a head that takes no lost work. The machine was crowded.

| Job | Kills | Work that counted, without | With | Final loss, without | With |
|---|---|---|---|---|---|
| The stand-in, 100,000 values, 16 steps a version, 3 seeds | 11 in 60 s | 0.962 | 0.986 | 2.097, 2.100, 2.101 | 2.099, 2.098, 2.100 |
| The example's GPT, 13 steps a version, 4 seeds | 9 in 300 steps | 0.822 | 0.875 | 2.140, 2.152, 2.135, 2.131 | 2.143, 2.155, 2.136, 2.134 |

Sites were busy for 0.987 and 0.876 of the time, so nearly all their work counted. **The loss is no better for it,** and in the GPT it is 0.003 higher in the mean. While a region is away the others fill in, so its work adds little.
In `bench/run outages kills`, three runs of each, the rises at sites and in versions were level too. `bench/run recovery churn` needs 24 cores, and was not run again.

`scenarios/stripes.toml`, which is lossless and has six faults, passed with 0.995 of the work counted. The audit found each of 17,849 marks exactly once.
Eight new lossless chaos seeds passed, and 751 runs of the simulator with sites. Its checker required that an update is applied at most once, for all ranks, at its true age and with its samples. Its three new mutants were never run.
The returning head's test passed. About ten checks had to change first, since they allowed an update only one receipt, or expected its loss.

## Why it was not kept

An independent test of the patch found two wrong answers. We repeated both.

**A site's summed updates are not its progress.** Each round pulls a site back to the regional model, and the site then steps toward its own data again. Only its neighbours' updates of the same rounds cancel that.
In the site's own sum it adds up: 780 steps went 15 times as far as the site's own optimum. The head takes such a sum for a long update, which leads to weights that the site once had. No site ever had these.

Four sites fit a quadratic, each with data of its own. Two are in one region, whose hub crashes.

| Case | The versions' loss before | Its peak, with resending | Without resending |
|---|---|---|---|
| A cut of 16 s, in which one of the two sites restarts | 0.021 | 0.374, 0.102, 0.084 | 0.021 |
| All links are cut, and both sites resend into one round | 0.0024 | 0.055, 0.075 | 0.010 |
| No cut, and a beat of 5 s | 0.0017 | 0.0036 | 0.0021 |

In the last case the site's own loss went from 0.04 to 0.94. The second shows that even the mean of all the sites' sums isn't what the region had applied. Each round's whitening is the likely reason, which nobody confirmed.
Our own runs missed this: the GPT had one site in each region, and the other jobs' sites had like data. The marks only count, so no checker of P2 could see it.

**Lost work passed the meter.** A site claimed a billion tokens in a step, its hub counted that down, and then crashed. Sent again, the claim reached the ledger whole. A receipt doesn't tell of the meter, so the site had kept it.
That one could be mended, by metering the lost work too.

A told loss of two periods' work is far better than a spike in the versions.

## What we got wrong on the way

- **We took the mechanism for harmful.** In all of ten pairs of GPT runs from random weights, the final loss was higher with it, by 0.01 to 0.11. But four of the pairs had no fault for 20 s, and differed by 0.10 in the mean by then, against 0.03 at the end.
  Their sites had begun at different times. With trained first weights and a common start, the difference was gone. So a small harm in a run's first hundred steps is not ruled out.
- **Adding the lost work to A and not to R** should have helped, since R resumes from a model that has it already. It gave 2.143 against 2.142, and was taken out.
- **Updates without receipts were summed by their promised incarnation.** A spare and the head that returns promise the same one, so lost and applied work shared a sum, and all of it was given up. They then went by the hub's nonce.
- **Work that was too old waited for the timer,** and held later fates back for 5 s. A rank then gave up after three offers.

## What it would have cost

- **Memory.** Each sum takes 1.02 bytes for each value that the rank holds, on the host. There are usually two or three, so a site of 13B values needs 26 to 40 GB more, or 0.3 GB for each of 128 ranks.
  The bound is eight and one spare, which is 120 GB. With `lan_bits = 32` it is four times as much. These figures are calculated.
- **Time.** The site's worker makes one more pass for each update, after the seal: it decodes two vectors and codes one.
- A fresh update shares the discount of the lost work that it carries. Lost work that is discounted still makes its samples done, where they used to be trained again in full.
- An update may have two receipts, and the fates behind a lost one come about two versions later.

## What is left to try

- **Keep the region's steps, and not the site's updates.** The lost delta is the sum of the rounds' whitened steps. A site gets those only mixed with the pull toward each version, so the hub would have to send them apart, which doubles the downloads.
- **Copy A to another of the hub's machines.** That costs a vector's transfer in each round, and helps no hub of one machine.
- **Resend only a round or two, or only in a region of one site.** Both would be sound, and neither helps a large region.
- For a stop alone, the hub could write its open and sealed deltas to disk, and seal them again once the ledger has closed them.

The patch also can't help a site that makes no more steps, since nothing carries its lost work.

`test_a_head_that_returns_to_its_spare_keeps_the_work_of_the_spares_rounds` and `test_a_stop_without_a_leader_loses_no_work_of_a_site_that_trains_on` are expected to fail.
