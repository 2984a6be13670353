# Sites read int64 values of a buffer that nobody wrote

**Found by** an independent test of the core, with no fault.

**How it showed.** One site rewrote a table of 62-bit keys. In 30 s, the other regions' sites read 78 keys that were half old and half new, each for a round. Versions were right.

**Cause.** Such a value is three floats, and shards end among them. A hub showed its sites each shard's slice as it arrived. Rounds also went on while it adopted a version, so one could publish a tile or a stripe that had moved beside one that hadn't.

**Fix.** A shard in which a block ends within a value gets no preview. If a tile or a run ends within one, rounds wait for each adoption.

**Test.** `Predictor.ShowsNoPartOfAValueAheadOfTheRest`. On loopback the slices arrive together, and a test with processes passed without the fix. The wait for an adoption has no test.

**Cost.** Other regions' writes to those shards show about half a version later. Such a model's rounds pause for one pass over it in each version, while its sites train on.
