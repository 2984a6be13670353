# A write that a version had was sent again, over a newer one (partly open)

**Found by** an independent review of [the fix for integers](integers-part-from-the-run.md).

**How it showed.** A site wrote 5 and was paused before it heard the verdict. Another read the 5, wrote 7, and left with that in a version. The hub restarted, the first site went on, and the export had 5.

**Cause.** At a hub's restart a site sent again every write whose fate it didn't know.

**Fix.** A site with buffers seals nothing until the new hub has told it those fates, and sends again only what was lost.

**Test.** `test_a_write_that_a_version_got_is_not_sent_again_over_a_later_one`.

A second review found that an update which the site had given up on, and whose fate came many versions later, made it send all later writes again. Such an update now counts as lost only once
(`SessionTest.AnUpdateThatItGaveUpOn...`).

**Cost.** Such a site's first update after a restart waits for the hub's incarnation, for at most 3 s. It trains meanwhile.

**What remains.** A hub that is also cut off, or slow to recover, can't tell. After those 3 s the site sends all that is in doubt, since it may leave before it learns more. That write then counts as the last, as
one does that was really lost, or made during a cut. Sending nothing would leave holes in the table of a site that ends meanwhile.
`test_nor_is_it_if_the_hub_returns_cut_off_and_without_that_version` is expected to fail.
