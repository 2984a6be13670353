# A delayed `unpin` or `release` undid a later `pin` or `quarantine`

**Found by** an independent test of the operator's tools.

**How it showed.** The link to a hub stalled during `unpin`, which failed. The operator unpinned at another hub, and then pinned the version again. The first request arrived, and every hub deleted the version.

**Cause.** A wish names the last change of pins that it knows, and the leader drops one that is out of date. But the hub filled that in when the wish arrived, so only delays between hubs were covered.
Commands now turn to another hub by themselves, which leaves more such requests behind.

**Fix.** The command asks for the ledger's size before each wish, and sends it along. A hub ignores a wish if pins or quarantines have changed since. A command that still runs just asks again.

**Test.** `Wishes.ACommandThatReachesItsHubLateUndoesNoLaterOne`.

**Cost.** One more round trip for each wish.
