# After a hub's reboot, one site's slow uplink held up its region

**Found by** an independent test of the core.

**How it showed.** The hub served after 2 s, but a fast site's first work counted only after 35 s.

**Cause.** A restarted hub adopted no version while a site was giving it the regional model, with no time limit.

**Fix.** It waits for 2 s and the time that the model takes at 1 Gbit/s, or [at the pace of the sites' rounds](../shifts.md#rounds-go-on-from-a-sites-model). A later gift is still used if the hub has no version by then.

**Test.** `Resuming.ASiteThatIsSlowToGiveItsModelDoesNotHoldUpAHubThatHasAVersion`.

**Cost.** After a gift that is slower, every site fetches the whole model.
