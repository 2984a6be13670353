# `resume` failed at a hub whose worker had lost the WAN

**Found by** an independent test of the fix that put drains into the ledger. That fix had brought the bug to `resume`, and `pin` and `quarantine` had it before.

**How it showed.** A drained run had a sound majority, and the hub that answered first had a worker without WAN. `resume` failed after 10 s, every time.

**Cause.** That hub heard the leader, and its ledger was confirmed. But the leader took wishes only from hubs that can do their part in a version.

**Fix.** The leader takes drains, quarantines, pins, restores, changes of voters and evaluations from every hub that it hears, as it already did bars.

**Test.** `Drains.AHubWithASilentWorkerStillPassesWishesOn`.

**Cost.** None.
