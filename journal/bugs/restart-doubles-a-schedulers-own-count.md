# A restart doubled the position of a scheduler with a count of its own

**Found by** an independent test of the fixes to [loaded schedules](../loaded-schedules.md), which caused it.

**How it showed.** After a restart at step 40 from a whole checkpoint, such a schedule stood at 81. A much-copied cosine with restarts had a quarter of its rate from then on.

**Cause.** A replay resets `last_epoch`, and makes all steps again. Any other count went on from where it was. Rewinds and new phases had always had that fault.

**Fix.** Starting twice must leave the same numbers as starting once. If it doesn't, the scheduler is never replayed: a loaded one goes on as it is, and a new one needs no reset.
One that would have to go back raises an error that names the cure. Trusting only torch's own classes would be simpler, but would refuse the many subclasses that read only `last_epoch`.

**Test.** `test_a_scheduler_with_a_count_of_its_own_restarts_rightly_and_refuses_a_rewind`.

**Cost.** Two more trial steps at a restart. A rewind ends a site with such a scheduler, which used to go on with wrong rates.
