# A test failed when one process ran the whole suite

**Found by** a run of the Python tests on two cores, where they share one process.

**How it showed.** In `test_behind_nat_a_run_works_and_no_connection_falls_quiet`, no hub could reach another through the test's forwarder.

**Cause.** A reserved port holds a socket until the process ends, and 3,500 were open by the suite's middle. The forwarder used `select`, which takes no descriptor above 1,023.

**Fix.** It and one other test wait with `poll`. Reserving ports raises the soft limit on open files, which is often 1,024.

**Test.** Those two tests were run with 1,100 ports reserved first. Both failed before, and pass now.
