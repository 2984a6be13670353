# A new head lacked old entries for over a minute

**Found by** sweeps of the simulator, last with `--kind stripes --seeds 710125` at f12d6084.

**How it showed.** The seed failed with "no progress after the faults ended". A voter can't vote while it lacks old entries.

**Cause.** The catch-up lane had a strict order: sketches and new entries, then shards, then old entries. In that seed one hub served three laggards.
In the last minute it sent them 134 shards and 106 parcels of sketches or entries, and between 95.8 and 113.5 s no old entry at all. The laggards' many requests to each other, which we suspected first, are small messages.

**Fix.** The four kinds of cargo take turns, by bytes (`mesh/turns.h`). The simulator's links use the same class.

**Tests.** `Turns.*`. The first was expected to fail. Any change draws the seeds anew, so that seed is no test.

**Cost.** On a sender whose lane is full, a sketch now shares it with shards, and shards with old entries.

**Laggards that can't help each other** were mended in 2f04c18f. `FetchingTest.LaggardsShareWhatTheyGetFromALoneHolder` shows that.
