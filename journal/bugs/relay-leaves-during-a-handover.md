# A relay stopped while a spare needed the vote behind it (partly open)

**Found by** an independent test of the core.

**How it showed.** One of three voters reached the others only through a region without a vote. That hub and another voter's head got SIGTERM within a second. Both exited with 0,
the head's spare never heard the third voter, and versions stopped.

**Cause.** [A turn](handovers-at-a-planned-stop.md) kept stopping hubs for their own votes, and not for those that they relay.

**Fix.** They also stay while a voter needs a relay, or needed one when the turn began. The second part covers the moments in which the moving region has no head, and so no routes.
Reports don't say which hub relays, so all stay.

**Cost.** During a partial cut, a stop beside a handover takes as long as that handover, up to a minute.

**The fix made a bug,** which an independent test found. It held hubs for a handover of any length, such as a cold spare's. A hub that relayed nothing then gave its stop up after 80 to 110 s, and exited with 1. The hold now ends a minute into the turn.

**What is left.** A true relay also goes after that minute, as `VoteMover.KnownBugARelayStaysForALongHandover` shows. Left to try: let reports name their relays, and let a held hub's stop wait on.
A relay that has gone before the head asks takes its voter with it. That is a handover in a bare majority, as after any other loss.

**Test.** `VoteMover.AHubThatMayRelayAVoteStaysForAHandover`. The finder's script passes.
