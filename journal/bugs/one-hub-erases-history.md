# One hub's `history` key deleted every hub's kept versions

**Found by** an independent test of the running cluster.

**How it showed.** One hub had `history = 0`. When the lead fell to it, all hubs deleted versions 32 to 128 at once.

**Cause.** The leader thinned by its own file, and every hub obeys the ledger.

**Fix.** Hubs report their `history`, and the largest counts. While the leader has never heard from some hub, the history doesn't shrink. So
a smaller value takes effect only once every hub has it and has been up. Making the hubs agree on the key would have needed a stop to change
it, and the largest among live hubs alone would delete the versions of a hub that is down.

**Test.** `Keeping.HubsWithASmallerHistoryDeleteNothingOfAnothersEvenWhileItIsDown`.
