# A test's paused hub went on by itself

**Found by** a run of the suites in the background. `test_a_paused_machine_is_fenced_and_its_data_stays` waited 120 s for a spare that never took over.

**Cause.** The test's. When a shell ends, its background job's process group is orphaned, and the kernel sends SIGHUP and SIGCONT to it if a member is stopped. So the paused
head went on before its spare's wait was over. That run's logs were lost, so this is inferred: the pause fell about five minutes into the run, and ending the shell during the pause
gives the same failure. We first suspected the newest changes to placement, but 48 runs on two busy cores passed.

**Fix.** The tests of the commands start each process in a group of its own.

**Test.** That test, started with `nohup` from a shell that ends during the pause.
