# A site that was refused while it waited for samples hung, and never said why

**Found by** an independent test of the clients.

**How it showed.** A site waited in `site.batches` for a peer's last batch, and its credential was revoked meanwhile. It still polled 60 s later, and had only logged that it lost the hub. A site that was making steps got `RefusedError`.

**Cause.** Only `Step` and `WaitUntil` look at a refusal. A wait makes a step only if its plan has something to do, so `Supply.take` has no way out. Neither has a C++ loop that waits on `kEnding`.

**Fix.** `Take` tells a refused site that nothing is on its way, and Python [raises the refusal](wait-is-half-a-step.md).

**Test.** `test_a_site_that_is_refused_while_it_waits_for_samples_says_so`.
