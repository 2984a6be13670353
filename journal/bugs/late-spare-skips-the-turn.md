# Heads handed over out of turn if their spares came up during the stop

**Found by** an independent test of [the turns of stopping heads](handovers-at-a-planned-stop.md), which had missed this case.

**How it showed.** An operator serviced three regions side by side, as the manual says. All heads handed over at once, and no replica could vote.

**Cause.** A head asked for a turn only if it heard a spare at the SIGTERM. It looked for a spare again later, and then handed over without one.

**Fix.** Such a head starts again and asks, which costs it one start.

**Test.** `LifeCycle.AStopThatIsPutOffHandsNothingOverAndStartsAgain`.
