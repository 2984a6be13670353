# A voter without a spare stopped during another head's handover

**Found by** an independent test of [the turns of stopping heads](handovers-at-a-planned-stop.md), which had missed this case.

**How it showed.** Both heads exited with 0. The spare couldn't recover, and versions stopped until the voter returned.

**Cause.** The leader held a leaver back only if no majority would stay. A handover needs one vote more.

**Fix.** Such a voter counts for a turn, and stays until the turn is over. It waits at most 30 s for a silent spare.

**Test.** `test_a_voter_without_a_spare_stays_for_a_handover_that_needs_it`, and `LEAVE_IN_A_TURN` in `spec/moves.pml`.
