# The recipe

## The problem

[The size limit](one-bad-site.md) inferred a wrong rate from the sizes of a site's work, its peers' and its past. After four releases it had 13 constants, a record in the ledger for each member, and eight known failures.
In each failure, a sound site and a wrong one sent the same sizes: a schedule that jumps in an outage, a second phase, a peer whose rate is too low. More rules on sizes could only move the error.
Limited work also made its samples done, with a fiftieth of their weight.

The site knows its rate, so nothing has to be inferred. An earlier trial checked each site against a declared schedule, and showed two traps. A right rate isn't enough, since SGD with a wrong loss scale ended at a loss of a million. And the run's step leaps when an outage ends.
It hadn't tried a run in which nobody declares anything, which is the usual run.

## Who checks what

| Option | Why it was or wasn't taken |
|---|---|
| Hubs bound updates by the ledger's recipe | A hub with an empty disk or in a cut has no recipe or an old one. Each change would need a rule for work that is on its way |
| **The site's library checks each step, and puts the allowance into its offer** | The hub and the leader only compare two numbers. Work is judged by the recipe that its site knew, so restarts and cuts need no code. It trusts the library, as the run does anyway |

So the weigher's testimony, the screen's history, a site's record of its earlier sizes and the leader's holding of suspects are gone.

## The default ceiling

The first idea was the rate that the first site's optimizer was made with, and nothing more. Loops that warm up by hand break that. They make the optimizer with 0, with 1, with the warm-up's first rate, or with its class's default.
All of these would be stopped in mid-run, or have no ceiling worth the name. The options were weighed on paper, and the last was then tested:

| A site may pass the ceiling if | Trouble |
|---|---|
| Never | Stops those sound loops |
| Its rate grows smoothly | A site whose own schedule has 100 times the peak warms up through the ceiling |
| Most of its peers do | Peers again: a sound site is refused while the others are late, or in an outage |
| It is the first site | The others are stopped when they are ahead of the ledger, or cut off from it |
| **It grows smoothly, and stays under the first site's line** | A little state in the ledger |

While the first site's rate rises, it tells the ledger each time that the rate has grown by a quarter, which is about 20 entries in a warm-up. Other sites extend that point with the square of the step, since a cosine warm-up begins so.
Once the run has made twice the steps with no rise, the line ends and the ceiling is firm. If the first site has gone by then, any site that kept to its line goes on in its place.

The simulator's sites set their rate by the versions, and our first check stopped one in 10 of 16 seeds. Their rate stands still while they make steps, so the line ended early, and then the rate leapt.
The line now ends only by the versions' steps, and a rate may leap as far as those have.
That still stopped one in 10 of 35 seeds, since a verdict can tell the library of a version many steps before the loop gets its model. So a leap is measured from the model's step.

Sites may have 4 times the ceiling. That covers rates that are scaled with the batch, and the lag of the ledger. In the earlier trial, a site at 4 times the rate did no harm. A declared ceiling is exact.
A site is compared at `join` by its peak, so that a wrong one fails in its first second, and not halfway through a warm-up.

A group of new parameters that a loop adds in mid-run may have any rate, since a loop that unfreezes layers mustn't stop after a day.

An independent test found these errors in all this:

| Error | Fix |
|---|---|
| Any site lifted the ceiling 100 times by making a new optimizer, and so did the first site by a restart with a wrong warm-up | A new group for parameters that were trained before is checked. Only the process that saw the ceiling rise may raise it again |
| Under a declared schedule, a quick site was stopped after a cut or a restore. `catch_up` never goes back, but the check's step did | The check keeps the furthest step that it has reckoned |
| The first site lifted it by a slow climb after its decay | Its warm-up is over once its rate has fallen |
| Eight sound sites were stopped in a warm-up by tokens, which leaps when the first version brings the other sites' tokens | The line and a site's own rate may also grow with the square of the run's tokens |
| Every update of an Adafactor with relative steps was refused, since its scheduler writes a rate of 0 that it ignores | That rate is ignored too |

## The largest step

The earlier trial saw Adam's steps stay under its rate, but with clipped gradients. After a leap of the gradients, the first moment is ahead of the second, and steps reach `(1 - b1) / sqrt((1 - b2) (1 - b1^2 / b2))` times the rate.
That is 1.2 for betas of 0.9 and 0.95, and 7.3 for PyTorch's default. The allowance uses that bound, since a refused sound update costs more than a loose bound: Adam's wrong rates are stopped at the site anyway.

| Beside the steps, an update holds | Room |
|---|---|
| The noise of its own codes: 0.17 of it at 4 bits, and 0.63 for the worst block (calculated) | 1.5 times |
| The last update's noise, which is large after an outage | Half of the last allowance |
| The rounding of a model into bf16, even at a rate of zero | One unit in the last place of each weight |
| Declared edits | Their length, which the site measures |

400 steps of noise at 20 times the size add up to 400 sound steps that agree. So an update of 8 steps or more is also judged by its single steps, which sites already measured on a sample. A shorter one isn't, since the sample may hit one rare, large value.
The bar was 45 steps at first, and a test with three wrong sites then got updates through whenever a busy machine made them long. PyTorch's sample has as many values of a bias as of a matrix, so it now weighs each by its tensor's size.

## Tokens

A sample's length isn't known to the hub, and a first site's samples may all be short. So we built no default, and the operator declares the most tokens of a sample or a step.
Without that, the [checks against a site's past](miscounts.md) stay for a site with peers, since they catch a jump that nothing else would. A run's only site is now believed if the jump comes in the middle of its loop. That ends the holding back of a batch that grows, and lets a miscount through there.
We first believed any site with no peer. Two old tests showed that this also frees a wrong launch that is the first to return to a restarted hub.

## Open

The size limit caught the first three of these, so it went before all of its faults were caught by default. Each is caught once the operator declares the rate, the schedule, the setting or the tokens, and each has a test that is expected to fail.

| The fault | A design that wasn't tried |
|---|---|
| The first site has far too high a rate | Each offer states its site's present rate, and hubs compare those statements. The trouble is a next phase whose sites join early, which mustn't stop the last phase's |
| Late in a decay, a site has up to 4 times the peak rate | The same |
| A new class of optimizer, or a group of new parameters, has any rate | The same, on the steps that follow from the rates. Muon's rate is 50 times Adam's for a like step, so the rates alone won't do |
| A site has 100 times the weight decay. That fits Adam's allowance, which counts the decay and refused it only at about 1,000 times. `--setting` catches it | A ceiling on the decay's share of a step, as on the rate. A first site with no decay would need a rule |
| Tokens are miscounted on the run's own samples | The survey of a set reads its rows, and could record the longest |

A wrong sign and random gradients that [escape the quarantine](../docs/broken-members.md#what-hubs-dont-catch) are open too. In the earlier trial, a known answer caught them: each site makes one pass on weights from a seed, and compares its gradient with the run's. That isn't built.

## True limits

- **A member that sends plausible but useless work,** as from a bad data file. A sound site with other data sends the same updates, and whatever a hub does to one, it does to the other.
  Scoring updates on held-out data ranked random gradients above a sound site, and refused a site for its language. Only training the batch again on sound data would tell.
- **A loop's own miscounted tokens.** A site with 8 times the batch and one that counts each token 8 times send the same counts, at the same times, in updates of the same size. With a loop's own data, the hub has no other measure.
- **A small flipped bit in open work.** The open delta changes in every round, so no digest covers it, and a value that is off by a few steps is one that training could have made. Only computing all of it twice would tell.
  A flip turns a usual value either into one under 2, or into one over 1e19. The limit on weights already caught the second kind. The bound for each block catches the first only where steps are small, since sparse rows and whitening need room.
  So it gains little against single flips. It does keep a model's size from mattering: at 13B values, the bound on the whole would let one value be 56 times as large (calculated).

## Measured

`bench/client/recipes.py` trains a small transformer on real hubs, with default settings. The cells are the export's held-out losses, one for each seed, on a crowded machine. Like runs differ by up to 0.1. Only short runs were made.

| Case | 0.4.0 | With the recipe | The odd site |
|---|---|---|---|
| Three sound sites | 2.00, 1.96 | 1.99, 1.97 | |
| Their schedule jumps to 8 times in an outage | 2.38, 2.32 | 2.37, 2.36 | |
| One has 15 times the rate from step 100 | 2.10, 2.07 | 2.07, 2.04 | Stopped before that step |
| One has 100 times the rate in an outage | **3.38, 3.25** | 2.29, 2.29 | Stopped before that step |
| The first of two has a hundredth of the rate | 4.64, 4.55 | 4.84, 4.76 | The sound one is refused at `join`, with both rates. Nobody raised the ceiling |
| Sound sites with SGD | 2.34, 2.34 | 2.34, 2.34, 2.33, 2.32 | |
| One of them has 100 times the loss | 2.44, 2.42 | 2.42, 2.41, 2.41, 2.39 | About 140 updates refused |
| The stand-in at 500,000 values: the lab's `demo` | 2.088, 2.077 | 2.091, 2.077 | No promise was broken |

**Our wrong guess** was that one largest step would do for a whole schedule. The SGD row's wrong site then ended one of two runs at **3.41**. Its steps were 100 times too large, but at a fiftieth of the rate they fitted the bound, and nothing came after to undo them.
A stated step now shrinks with the rate, down to an eighth. The bench states 4 times the largest step that we measured, and the manual asks for twice.
A NumPy or C++ loop tells no rate, so its bound doesn't shrink. Nor does Adam's ceiling, so a site that stays at the peak rate during a decay is caught only by a declared schedule.
