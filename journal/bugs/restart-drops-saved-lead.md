# A restart dropped the schedule's lead

**Found by** an independent test of the clients.

**How it showed.** A job joined a new run at its step 100. It restarted at step 120 from its optimizer and its site's state, and went on at step 20.

**Cause.** A scheduler at step 0 got no lead, before anything looked at the site's state.

**Fix.** A saved note comes first. Deleting leads was the other way, and [loaded-schedules](../loaded-schedules.md) says why they stay.

**Test.** `test_the_sites_state_alone_keeps_a_lead`.
