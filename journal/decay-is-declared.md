# Learning what a step's weight decay took

## The problem

Hubs amplify work by a gain of up to 4 or 5, and [decay must act once](bugs/decay-is-amplified.md). So a site adds its reported share `r` back to its update, and the hub takes `r` off once.
If the step really took `t`, the run gets a decay of `r - gain * (r - t)`. Too small a report makes the decay act several times. Once `t` is under about three quarters of `r`, the sign turns, and the weights grow without bound.

Release 0.2.0 reported `lr * weight_decay` for every optimizer, with exceptions by the names of keys. A well-known Muon recipe has the rate twice, and [its export was ruined](bugs/guessed-decay-ruins-the-run.md).

## Options

| Option | Verdict |
|---|---|
| Read the share off the weights | [Tried, and it gave wrong models](bugs/unreported-decay-is-amplified.md). A gradient has a part along the weights too |
| Step a scratch copy of the optimizer, with and without its decay | A copy's `step` [reached the script's real scheduler](bugs/ftrl-undoes-merges.md) when that was tried for another check. It may also wait for other ranks. It would need repeating as the rate changes, and with real shapes and state, since recipes have factors for each parameter. Not built |
| Add a tiny parameter to each group during the real step | An optimizer that deals its parameters to ranks, or makes its state at the start, would fail in the middle of a real step. Not built |
| Follow the weights through the real step's operations, under a dispatch mode | It sees the real mask and factors, but no fused kernel. It would also take any dependence on the weights for decay, such as a schedule-free optimizer's pull or a clamp. Not built |
| **Know a few classes, and ask for the rest** | Chosen |

Each way of measuring has a class of optimizers on which it is wrong with no word. Asking costs one line, and its failure is an error at the first step.

## The design

- A formula is known by the package and class that define `step`, so a subclass with its own `step` is unknown. A test compares each formula of torch and transformers with what a real step takes.
  The fused Adams of Apex, Transformer Engine and DeepSpeed were only read.
- An unknown optimizer is asked only if it has a setting whose name looks like a decay, and isn't zero. The name decides whether to ask, and never a value. Asking every unknown optimizer would close the last hole,
  but would stop all programs whose optimizers have no decay.
- Rounding is a second statement. The same formula takes nothing in plain bf16, where a report would make the weights grow, and takes its share under stochastic rounding.
- A user can paste the wrong formula. So every 8 steps the wrapper compares each sampled step with its stated decay. It raises if steps have stayed under 0.75 of that while the weights doubled.
  A sound job can have such small steps only where its gradient cancels its decay, and on the way there its weights grow by at most 1.75 times.

## Steps that round once

Fused AdamW on bf16 adds the decay and the update in fp32, and rounds once. Values that move keep their decay on average, and idle rows lose none.
Unreported, that decay left 0.45 of a tensor in the export, against 0.60 alone. Only the last option was built, and the others were judged on paper.

| Option | Verdict |
|---|---|
| Report the formula's share, or a measured mean for the tensor | Idle rows get back a decay that they never lost, and grow |
| The wrapper takes the decay out of the step, and applies it with stochastic rounding | It acts once, but it is another optimizer than the user's. A weight near 1 whose updates are all rounded away would decay with nothing against it. It also costs a pass over the weights, and replicas need the same dice |
| Divide `weight_decay` by the gain | The hub whitens updates, so there is no one gain |
| A share for each value | Right, but it needs a new message and a mask on the wire |
| **Raise before the first step writes** | Chosen. `decay=0` accepts the stronger decay |

The error doesn't depend on the rate. A warm-up begins at 0, and a share that is large enough to report falls with the schedule, so such a check would stop a job in its middle.
A test makes real bf16 steps with eleven optimizers and settings, and demands the error from exactly those that took any decay. Those are fused Adam and AdamW, SGD, ASGD and transformers' Adafactor.
The fused Adams of Apex, Transformer Engine and DeepSpeed are refused too, but were not run.

## Figures

Three sites in three regions train a small decoder for 600 steps with Muon, under the default rule. Each cell has the held-out loss and the matrices' norm, from one run.
With a decay that acts once, the export's norm is about 1.3 times that of one site alone.

| Decay | One site alone | Release 0.2.0 | Stated | Stated wrongly, as `lr * weight_decay` |
|---|---|---|---|---|
| The rate twice | 1.93, 59 | 2.49, 1,350,000 | 1.74, 80 | Stopped after 48 to 64 steps, at a norm of 60 |
| Cautious, stated as half | 1.95, 40 | 1.74, 96 | 1.71, 53 | 1.75, 97, and not noticed |
| bf16 with stochastic rounding | 1.96, 35 | 1.75, 35, measured with `rounding="nearest"` | 1.74, 44 | |

In pytorch_optimizer 4.1.2, 110 names could be built with a `weight_decay`. 105 of them were asked for a formula, and the other five are torch's own.
With their defaults, 101 optimizers were not asked. Of those, FTRL, Fromage, Nero and SRMM shrink weights that have no gradient. That is their step, and no setting, so it counts as work.

A joined step of fused AdamW over 300 tiny tensors took 9.2 to 9.6 ms of the loop's thread before, and takes 8.7 to 10.8 now. With a stated formula it takes 9.3 to 11.8.
Those are the medians of three alternating runs on a busy machine.

## The decay takes from the work too

A site gives its decay `t` back by dividing its weights by `1 - t`, which enlarges its work alike. Until 0.5.0 the hub took `t` only off the regional model, so work counted `1 / (1 - t)` times.
That is at most 6.7%, since a site gives back at most 1/16, and 0.1% in a round of ten usual steps. We found it because a test with a decay of 5% a step failed on a busy machine, where more of its rounds have one step.
Its weights must settle at 2. With about 18, 40 and 120 versions they ended at 2.077, 2.099 and 2.105, which is 2 / 0.95. The hub now multiplies the round's updates by `1 - t` too, and they end at 1.990, 2.000 and 2.000.
The site's own weights still lie up to that share higher, as it trains without the decay that it has given back. The study in lab/study keeps the old arithmetic.

## Seen on the way

A hub learns the gain from its first version. With a user's own `outer_rate` of 2, the decay in the very first delta therefore acted twice. The default rule begins at a gain of 1, so it isn't affected.
