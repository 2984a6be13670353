# A copy deleted the kept version that its holder was about to borrow

**Found by** `test_a_pin_that_only_a_replaced_machine_has_comes_back_to_every_hub[2]`, which failed twice in full runs of the suite.

**How it showed.** The test deletes a pinned version everywhere but on one stopped machine, and checks that north lacks it. Now and then north had it.

**Cause.** The test was older than warm copies, and deleted only north's copy. East and west still had the pin in theirs, so the test should have failed every time.
It passed because of a bug. A holder listed only the kept versions that it had, and its keeper deleted all others. The keeper nearly always did so before the holder could borrow them.
So a spare or an emptied machine whose copy was on another machine could lose the region's kept versions, and had to fetch them over the WAN. If no other region had them, they were gone.

**Fix.** A holder also lists the kept versions that it lacks, with the ledger's digest, and the keeper keeps those. The old test now deletes every region's copies.

**Test.** `test_a_pin_that_only_copies_have_comes_back_to_their_holders`.
