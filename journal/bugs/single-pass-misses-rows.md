# Trainers of uneven speed ended a fifth short of a single pass (partly open)

**Found by** an independent test of training.

**How it showed.** Three Trainers followed the manual's `max_steps` for one pass. One was three times as fast as the others, and the model held 1,412 to 1,472 of 1,800 rows.

**Cause.** The run's step is a mean of the sites' steps, so no count of steps suits uneven sites. And the callback dropped any `passes` of its `Data`.

**Fix.** A `Data` that was given `passes` keeps them, and the job ends when they are over. The same three sites then made 263, 94 and 93 steps, and the model held all 1,800 rows.
That was a copy of the finder's script with the new recipe. The original follows the old recipe, and so still ends early.

The Trainer steps only after its planned count of batches. So such data comes in whole steps, and the last are filled with recorded repeats. When the loader ends, all ranks wait together, since others may give samples back.

| Option | Why not |
|---|---|
| Keep the set endless, and stop once `passes_done` is reached | It trains the start of the next pass, and a failed sample would keep the job going |
| Go on past `max_steps` until the pass ends | The usual schedule has a rate of 0 there, so rows would be done and teach nothing |
| Honour the default of `passes=1` too | Every job that only names its set would end after one pass |
| Force a step on fewer batches | The Trainer decides that in a local variable |

**What went wrong.** The first form ended only when the run had no samples left. But the run makes the most passes that any site has asked for. In an independent test, a site that came after a second phase had opened the same set made nine more passes at the full rate.
The job now also ends once its own number of passes is done.

**What is left.** A pass with failed samples isn't done, so in such a run the job goes on until those are barred. The manual gives the second phase a set of its own.
The schedule still follows `max_steps`, so a job that the data ends hasn't finished its decay. A site would have to hear how much of a pass is done. `test_the_schedule_ends_with_the_last_pass` is expected to fail.

**Tests.** `test_trainer_passes.py`.

**Cost.** Each site may fill its last steps with repeats. Jobs that give no `passes` are as before.
