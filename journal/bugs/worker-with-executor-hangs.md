# A worker that had stepped in an executor's thread never ended

**Found by** an independent test of the clients, before the fault was released.

**How it showed.** A `multiprocessing` worker made its last step in a `ThreadPoolExecutor` that was still open. It never exited, and kept the site's name.

**Cause.** The site's finalizer waited for the thread that had stepped. A worker stops its executors only after its finalizers.

**Fix.** The finalizer starts a thread that waits and then leaves. The worker waits for that one like any other. A thread that joins the run only after the finalizers have run, and so lost its
last work, starts it at once.

**Test.** `test_a_worker_hands_in_its_last_work_only_if_it_ends_well`.
