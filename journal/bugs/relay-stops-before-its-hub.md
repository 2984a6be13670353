# A relay stopped before the hub behind it

**Found by** an independent test of the core, as a lead.

**How it showed.** A hub and its only relay got SIGTERM together. The relay ended after 1.1 s. The other hub lost its leader, and ended after 9.8 s without its last verdicts.

**Cause.** While a majority stayed, the leader let each hub go once its own work was done.

**Fix.** Hubs report whether they reach some region only by a relay. If one that is stopping does, all that are stopping wait for each other's work, and those that need no relay go last.
The two then ended after 3.0 and 4.9 s, the relay last.

**Test.** `Coordinator.AHubThatMayBeARelayStopsAfterOneThatNeedsIt`.

**Cost.** About 2 s for such a stop. Relays that need relays themselves go together with the hubs behind them, once all work is judged.
