# A head that waited for its turn lost its majority, and its work

**Found by** an independent test of [the turns of stopping heads](handovers-at-a-planned-stop.md), which had caused it. No release had it.

**How it showed.** Three voters were stopped at once, and only one had a spare. The other two ended in a second. That one waited 74 s and exited with 1, and its last updates were refused.

**Cause.** Voters without a spare went unasked. The leader still heard them, and so took them for voters that might return.

**Fix.** Voters that stop without a turn stay while a waiting head needs them, and that head stops with them if no majority would remain. The first form took a hub whose worker stops for one that goes, and stalled 4 of 4 trials.

**Test.** `test_a_head_that_waits_for_its_turn_gets_its_work_judged_before_the_majority_stops`.
