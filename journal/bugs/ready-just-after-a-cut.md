# `/readyz` can be 200 for a moment after a cut, while the hub is far behind

**Found by** [the outside check of release 0.3.0](../outside-checks.md#the-check-of-release-030), at 8ed1b97 and 4064148.

**How it shows.** One of three hubs was cut off for 9 s, and its `/readyz` was polled every 20 ms while the cut healed. In one of two tries, 8 polls got 200 while the run was at version 16
and the hub's metrics showed no applied version. Under faults, a script that waited for `/readyz` went on to kill another replica, and versions waited 14 s for the first to catch up. Nothing was lost.

**Cause.** `Head::leaders_version` trusted the last agenda if its ballot was the current one. A cut doesn't change the ballot. So when the hub heard its leader again, it compared
itself with the agenda from before the cut, until the next agenda arrived.

**Fix.** A hub that finds a leader has its ledger confirmed by a majority, as for a read, and isn't ready before that. This takes about three pulses.
Waiting for the next agenda would not do, since that may be an old one from a queue. Sealing doesn't wait for the confirmation.

**Test.** `Serving.AHubThatWasCutOffNeverTakesItsOldAgendaForTheLeaders`.
