# A DeepSpeed site that resumed after a rewind kept its old step

**Found by** an independent test of the clients.

**How it showed.** The run went back from step 60 to 20. The site resumed at 60, and ended with the run at step 40 of 80.

**Cause.** The schedulers of DeepSpeed and Megatron save no note. Without `state=`, all that they were ahead was taken for a lead. Steps that a crash had lost gave a small false lead too.

**Fix.** No scheduler gets a new lead in a run that has gone back, and these two never do. In a run without steps, `catch_up` raises and names `start=-N`, which the manual already asked for.

**Cost.** Such a job that moved in without `start` needs it now, unless its site's state has the lead.

**Test.** `test_every_rate_is_the_jobs_own_through_restarts_and_rewinds` and `test_a_scheduler_that_could_not_save_a_lead_is_told_its_start`.
