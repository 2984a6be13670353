# A busy hub kept a silent site for longer than T

**Found by** tracing a failure of the audit on a machine with a load of 280. A site was still a member 2.1 s after it was paused, with T at 2 s.

**Cause.** A hub removes a site at 0.8 T. But it took any gap of over T / 12 between its own turns for a pause, and then judged nobody until it had run for another T / 12 with no such gap.
So a stall of a tenth of T could use up the margin, and a hub whose turns all took that long never removed a silent site. At the default T that is 0.42 s, and a head with 4,096 ranks needs 0.58 s for a round.

The audit's record was lost, so we don't know that this caused its failure. A stall of over 0.5 s would also have done it. The audit's own clock is not the cause: it notes a pause after the signal, and a status before the request.

**Fix.** Only a gap of over T / 5 is a pause, which is the margin that T leaves. A hub that never stalls for longer removes a silent site within T.

**Considered.** With no wait at all, a hub whose whole machine was suspended would remove every site, since its kernel has no bytes to show either. A threshold of T / 2 would remove more running sites on a starved machine, and keep no further promise.

**Test.** `Roster.AHubThatIsOftenBusyStillRemovesASiteWithinT` tries every gap up to T / 5. It failed from 420 ms up.

**Cost.** After a stall of T / 12 to T / 5, a site with no bytes at the hub for 0.8 T is removed without a further wait. A hub that stalls for over T / 5 still misses T, so the audit can fail on a machine that starves it for 0.4 s.
