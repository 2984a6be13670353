# Versions stopped if a stripe's larger side had no majority of the voters

**Found by** an independent test of the hubs.

**How it showed.** Hubs have two stripes and no spares. The regions a, b and c vote, and three others don't. The paths from a and b to those three are cut, so c relays. Then c's worker dies: the heads still hear each other, but stripe 1 is in two parts.
No version came for 90 s, in 2 of 2 runs, and the log blamed a and b in turn. If c loses its head too, versions go on. With four regions without a vote, a cut between their workers and the voters' workers is enough.

**Cause.** `CutPolicy::OwnerRates` gives all shards to the hubs that miss the fewest routes, and counts voters and others alike. So the larger side owns everything, and no slice reaches a majority.

**Fix.** A hub that reaches no majority of the voters ranks below every hub that does. It costs nothing.

**Test.** `Owners.EachReachesAMajorityOfTheVoters`.
