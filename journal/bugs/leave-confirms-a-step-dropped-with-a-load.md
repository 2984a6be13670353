# `leave` succeeded though the last step had been dropped with a load

**Found by** an independent test of the clients, by reading.

**How it showed.** A PyTorch loop made 20 steps, loaded a checkpoint and made one more. `leave(120)` returned, and the export held 20. P2 says that it fails if the last step was dropped.

**Cause.** The wrapper drops such a step without telling the library, which then answered for the step before.

**Fix.** The wrapper notes a dropped step until another counts. `leave` hands in the earlier work and then raises `RefusedError`. It does so too for a load that a device showed a step late, and for one that followed an unfinished turn of several optimizers.

**Test.** `test_leaving_fails_if_the_last_step_was_dropped_with_a_load`.

**Cost.** Such a job now ends with an error, or with a warning if it leaves at its exit.
