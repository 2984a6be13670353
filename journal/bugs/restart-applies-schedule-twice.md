# A restart applied the schedule twice

**Found by** an independent test of the clients.

**How it showed.** A site saved its optimizer and its state, as the manual showed, and made its scheduler anew. After a restart at step 120, a `LinearLR` had 100 times its rate, and the loss rose from 0.42 to 25.
A `StepLR` had a hundredth.

**Cause.** Most of torch's schedulers multiply the optimizer's last rate. `catch_up` stepped the new scheduler from 0 to 120, beginning with the loaded rate of step 120.

**Fix.** A new scheduler whose optimizer has already followed this schedule begins from the rates of step 0. So does a loaded scheduler whose optimizer wasn't loaded. [loaded-schedules](../loaded-schedules.md) has the cases, and why a replay of every new scheduler is wrong.

The drawn test also found that DeepSpeed's schedulers load only their count. If that was level with the run, the first step had a stale rate. The first `catch_up` now always sets it.

**Test.** `test_every_rate_is_the_jobs_own_through_restarts_and_rewinds` and `test_a_real_site_restarts_from_its_optimizer_and_its_state`.
