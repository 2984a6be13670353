# A hub of another history gave a new site its weights before it stopped

**Found by** an independent test of the core, as a lead.

**How it showed.** A hub started on a disk from before the run was started over, with the runtime folder that proved it current. A site that was waiting joined at version 34 of the old history,
and the hub stopped a moment later. It was the same for a replica and for a hub that doesn't vote.

**Cause.** A hub whose disk is proven current served at once, before it had heard anyone.

**Fix.** It first waits for a leader, or for 3 s in which it hears neither one nor a hub of another history.

**Test.** `Restarts.AHubWhoseCurrentDiskIsOfAnotherHistoryShowsNothing`.

**Cost.** After a restart, rounds go on at the next heartbeat, or after the election if this hub led. A hub that is cut off waits 3 s, and its sites train alone meanwhile.

**What is left.** A hub that is cut off can't know, and must keep its region training.
