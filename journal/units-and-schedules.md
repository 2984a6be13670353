# One unit, one schedule, and different data

## What was wrong

- Three members with equal work counted tokens, samples and steps, and got 98%, 2% and 0.2% of the say.
- `catch_up` only moved forward. A member with three times the pace reached rate zero at version 82 of 150.
- The Trainer's callback read the run's step once. A second job made one step at rate 0 and succeeded.
- Three Trainers with the default seed trained the same 4,800 rows.

## The unit

| Option | Why not |
|---|---|
| Count every site's tokens in a forward hook | Many loops have no input that says what a token is, and compiled ones run no hook |
| Keep the unit with version 0's constants | A run from `init --from` or an earlier release has none, and `tokens_per_step` may be set after `join` |
| Convert for good, by taking a step for a typical site's tokens | The books would hold tokens that nobody counted |
| **The first applied delta sets it in the ledger** | Chosen. It costs 2 bytes a delta |

That leaves the first versions, in which two regions may start with different units. The weigher then makes the first step
in a new unit worth a typical member's. The factor is fixed at that moment: weighing all members by steps as soon as a
second unit appeared would have changed the unit in the middle of a round, after some claims had been applied.

The Trainer knows all three counts, so it takes the run's.

## The schedule

The run's progress is known only up to its last version. Following that alone would hold a lone site at step 0 of its warm-up
for the first seconds, and would stop the schedule of a region that is cut off. So the clock counts the site's own steps, and is
kept within one version of an estimate: the acknowledged steps, plus the site's unjudged steps times its pace.

- The pace is capped at 1. A site that has paused looks slow, and a leap forward can't be undone. A slow site pays by
  ending up to one delay late.
- A version and the site's fate in it arrive apart, so the measured pace is off by up to one version. The first form added that
  doubt to every pace, and a site with ten times the pace ended 45 steps early at a delay of 30. Now a pace within the doubt is 1,
  and any other is taken as measured.
- A scheduler can't step backwards. Taking over its `step` was rejected because `state_dict` saves every attribute. Each
  `catch_up` keeps a shallow copy of the state instead, and the next one puts it back if the loop has gone too far.

| Real hubs, one run each | Before | Now |
|---|---|---|
| The fast member of four, at 3 times the pace, leaves at version | 82 of 150 | 141 of 144 |
| A Trainer that is 1.5 times slower ends after the others by | Over 20% | 6% |
| Distinct rows of three Trainers | 4,800 of 14,400 | 13,890 of 14,320 |

When four sites pause in turn for half of the time, each has made 434 steps at the run's step 600. That stays. The others'
steps get the full weight meanwhile, so the model has made 600. A mean over all seated sites would halve the schedule's pace
beside one site that only evaluates. A schedule that must match an amount of data follows tokens: with `per_tokens`, the same
sites had made 588 to 637 steps at step 600.

## The Trainer

A callback sees no batch and no loss, and the number of epochs is a local variable. So the callback finds its Trainer on the
stack, and wraps `training_step` and `_run_epoch`. A forward hook was the alternative for the loss, but its scale there depends on
accumulation and on whether the model takes `num_items_in_batch`. If a release has no `_run_epoch`, a fast member ends with its
epochs.

Data is reshuffled by adding an offset to the epoch of whatever has `set_epoch`, and by reseeding the generators. Taking only
a share of a stream that never shuffles was rejected: it multiplies the reading, and members usually have files of their own.
A sequential sampler keeps its order, but begins at a place of the site's own. Raising when `status` finds twins was rejected too: only
the operator's survey sees across regions, and sites that fit one small batch on purpose look the same.

## The same work twice

Comparing updates on the hub was rejected unmeasured. It misses a site that is a few steps behind its twin, it can't see across
regions, and early or nearly noiseless training makes all updates alike. Each site instead keeps the six smallest hashes of its
batches. One sequence that is a prefix of another shares them in proportion to its length, whenever it was trained.
