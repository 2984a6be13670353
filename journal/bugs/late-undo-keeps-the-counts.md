# A late undo of a rewind kept the run's steps and tokens

**Found by** an independent test that recorded clients' requests.

**How it showed.** After `restore A --rewind`, the run trained past the steps of the replaced version B. `restore B` then left the run at 282 steps, where B had 176. Schedules stayed ahead of the model.

**Cause.** The leader took "B has more steps than the run" to mean that a rewind had gone back over B.

**Fix.** It follows the ledger's rewinds back from the newest, and sees whether one passes over B. Nothing new is stored.

**Test.** `test_a_late_undo_of_a_rewind_takes_that_versions_steps`.
