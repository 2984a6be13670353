# A stream that was left to the Trainer made an empty set, and waited for a majority

**Found by** an independent test of [the fix for upgraded streams](upgrade-takes-a-stream-from-the-run.md), which had caused it. No release had it.

**How it showed.** Such a Trainer made no step in a cut-off region. With a majority, `headwater data` listed a set that nobody took.

**Cause.** The site learned whether the run had the set by opening it.

**Fix.** It asks with `only_if_known`, which the hub answers by itself.

**Test.** `test_a_stream_that_is_left_to_the_trainer_makes_no_set`.
