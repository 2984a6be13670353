# NumPy and C++ sites sent a load as work

**Found by** independent trials of training code. An independent test of the clients found the faults of the first fix, before it was released.

**How it showed.** A loop loaded an earlier checkpoint, and the run went back with it.

**Cause.** These sites see their weights only once a step, so a load and the step after it are one change.

**What failed.** The first fix, `Jumps`, judged inside `Step`, by size above all, and was taken out:

- Only one rank of two saw the load, and skipped a seal that both had agreed on. The site handed in nothing for 400 steps.
- A loop that keeps its weights on a device, and refreshes them as `site.h` says, got a false error from `Leave`, and lost 50 of 150 steps.
- `Step` with an empty plan wrote to the weights, against its contract.
- Honest loops that jump had forced it to let every second load pass.

**Fix.** `Trail` judges inside `Plan`, and asks for a reset through `StepPlan::refused_update`, which ranks already combine. It never ends a site. It takes two signs: a jump of over 4 of the
largest recent steps, and that it lands near a sketch of earlier weights. A restarted site has no earlier ones, so in a run with versions its first change waits while it is 8 times each later one,
and is undone after three. A jump that comes again at once is training. A loop that writes its weights after `Plan` isn't watched.

**Tests.** `test_a_load_never_moves_the_run`, `test_the_best_weights_may_be_loaded_again_and_again_and_at_the_end`, `test_a_checkpoint_that_is_loaded_after_a_restart_never_moves_the_run` and `tests/client/trail_test.cc`.

**False alarms.** Fifteen honest loops ran for 500 steps on three sites, of which one came late: SGD, batches of one, momentum, Adam, signs, restarts, spikes, wrong labels, two tasks in turn, a solver,
a running mean, line searches, Barzilai-Borwein, sparse steps and clipping. Measured against the second change alone, a late site with batches of one lost its first two steps, so it is now three. None then lost a step, though a late solver had in the first trial, and still may.

**Cost.** Up to three samples of 64 values a tensor in each step, and up to 300 KB. A load also costs the steps that weren't sent yet, which it has overwritten.

**What remains.** Weights that the site never had, loaded in the middle of its work or at version 0, look just like a spike, and a load of a few steps or rows like a step. They are sent.
`test_a_load_of_weights_that_the_site_never_had_never_moves_the_run` is expected to fail.
