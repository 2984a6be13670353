# A normal end dropped the last work, and a failed one handed in half a step

**Found by** an independent test of the clients.

**How it showed.** A site in a forked `multiprocessing` worker ended normally, and the export held 30 of its 40 steps. So did one that ended after an earlier error at a prompt. A
spawned worker that failed in the middle of a step handed that half in.

**Cause.** The site relied on `atexit`, which a forked worker skips, and took any `sys.last_value` for a failure. `multiprocessing` catches a worker's exception without setting that.

**Fix.** `Ending` also registers a finalizer in a worker. There it reads the exit code from the frame that runs the worker, since newer Pythons have no exception in flight by then. Elsewhere an error counts only if it has come since the last step.

**Tests.** `test_a_worker_hands_in_its_last_work_only_if_it_ends_well`, for each start method, and `test_an_error_from_before_the_last_step_does_not_drop_it`.

**Cost.** It names a private function of `multiprocessing`. A main program's `sys.exit` has [a page of its own](exit-hands-in-half-a-step.md).
