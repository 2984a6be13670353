# `leave` confirmed a site's only step, which it never sent

**Found by** an independent test of the clients: `join(model, [a, b])`, `a.step()` and `leave()` left the run at version 0.

**Cause.** `leave` sent an open step only after an earlier one, since the first needs the checks of frozen tensors and replicas. It said nothing of the other case.

**Fix.** A site of one rank makes those checks and sends the step. A site of several raises, since the checks need all ranks, and a rank that leaves can't wait for the others.

**Test.** `test_an_optimizer_may_sit_out_a_sites_only_step`. It costs nothing.
