# A program that trained in a daemon thread crashed at its end

**Found by** an independent test of the clients.

**How it showed.** 9 of 25 such programs died of SIGSEGV, and 4 were slow to exit.

**Cause.** The end of the program calls `leave` while the thread still steps, and both calls give up the GIL.

**Fix.** One lock covers each step and the start of `leave`. Later steps raise.

**Test.** `test_leaving_waits_for_a_step_in_another_thread_and_refuses_the_next`.

**Cost.** One uncontended lock a step.
