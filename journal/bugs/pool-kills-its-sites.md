# The end of a `Pool` dropped the last work of its tasks

**Found by** an independent test of the clients.

**How it showed.** A task in `with multiprocessing.Pool()` trained and returned without `leave`. The program ended with 0, and the run lacked the last steps.

**Cause.** The `with` block ends the workers with SIGTERM, which runs no finalizer.

**Fix.** A worker that holds a site handles that signal from the moment that it sends a task's result until it gets the next task. It hands in its whole steps, and then dies of the signal.
Within a task the signal kills at once, as before: Python would run a handler only after a call that may never return. A program's own handler stays.

**What failed first.** With `maxtasksperchild` the worker leaves by itself, and the signal cut that short: an independent test lost steps in 3 of 5 programs. The signal now waits for that too.

**Test.** `test_a_pools_idle_workers_hand_in_their_whole_steps_when_it_ends`, which also ends a task that hangs.

**Cost.** The pool's end waits for the receipts, for up to a minute a site if the hub is down. The wrapper names private attributes of the pool's queues.

**Replaced in 0.5.0** by [a statement](../statements.md): a site in a pool needs a `with` block. `test_a_pools_worker_must_leave_before_the_pool_kills_it`.
