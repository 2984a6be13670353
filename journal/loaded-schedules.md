# Schedules after a load

A restart may load the optimizer, the scheduler and the site's state, or any of them, in any order. Independent tests found rates that were 100 times too high, or zero.
The aim is that each step has the rate of the same job alone at that step. A test draws schedulers, saved parts, orders, lost steps and rewinds, and compares.

## The rates

| Option | Outcome |
|---|---|
| Ask for the scheduler's state in the manual | No fix for programs that followed the old manual |
| Replay every scheduler from `initial_lr` | Loses the loop's own cut of the rate at each restart, which a whole checkpoint keeps |
| Replay every scheduler that is at step 0 | Mends the bug. But torch keeps the first `initial_lr`, so an anneal that builds on the last phase's rate would jump back to the peak. Of two schedulers on one optimizer, one would wipe out the other's first factor |
| **Replay where the optimizer has followed this schedule** | Taken |

The first three were judged by reading torch's source, and each objection has a test. The evidence for a replay is a note of this phase in the site's state.
Without any note, it is an optimizer that has state, in a schedule that has begun. If the rates of step 0 don't follow from `initial_lr`, the note holds them.

A loaded scheduler is replayed if its optimizer still has the rates of step 0. One that is ahead of the run goes back if a replay shows that the loop changed nothing. Otherwise it waits for the run, and the cut stays.
That costs up to two replays, once at a start. A late site has always made one.

One order is left alone: load the optimizer, then make a `LinearLR`, then load that. Its first factor acts twice, as it does with no run.
The state is exactly that of a sound job whose plateau cut the rate by the same factor just before the save.

## The leads

A scheduler that comes to a run with steps of its own keeps that lead. Deleting leads would leave `start=-N` as the only way, and a draft that did so failed only four tests.
But the manual of 0.3.0 promises leads, and a Trainer that began alone depends on one. So they stay wherever they can be saved.

- The schedulers of DeepSpeed and Megatron can't save a note. After a restart, their lead looks like steps that a crash or a rewind took away. So a new lead raises, and names `start`.
- Any other new lead gets a warning, since a site without that checkpoint follows the run's own count. The run would have to store the start to mend that.
  `test_a_site_without_the_checkpoint_gets_the_first_sites_lead` is expected to fail.

Release 0.5.0 [deleted leads](statements.md#pytorch) after all.
