# A write that a version had was sent again, over a newer one

**Found by** an independent review of [the fix for integers](integers-part-from-the-run.md).

**How it showed.** A site wrote 5 and was paused before it heard the verdict. Another read the 5, wrote 7, and left with that in a version. The hub restarted, the first site went on, and the export had 5.

**Cause.** At a hub's restart a site sent again every write whose fate it didn't know.

**Fix.** A site with buffers seals nothing until the new hub has told it those fates, and sends again only what was lost.

**Test.** `test_a_write_that_a_version_got_is_not_sent_again_over_a_later_one`.

A second review found that an update which the site had given up on, and whose fate came many versions later, made it send all later writes again. Such an update now counts as lost only once
(`SessionTest.AnUpdateThatItGaveUpOn...`).

**Cost.** Such a site's first update after a restart waits for the hub's incarnation, for at most 3 s. It trains meanwhile.

**A hub that is also cut off** can't tell. After those 3 s the site at first sent all that was in doubt, and so could still overwrite a later write. Now it goes on sealing, but holds back the values
that are in doubt, and sends those that were lost when the hub knows. A value that the loop writes again meanwhile goes at once, and whole. If the last step was sealed before the hub knew, `leave` sends an update with no steps.
The same mistake was in the handling of a loss: it repeated the writes of all later updates too. Now those are repeated only for a float whose write rested on an unconfirmed one.

The tests are `test_nor_is_it_if_the_hub_returns_cut_off_and_without_that_version`, `test_what_a_hub_lost_is_sent_again_when_its_cut_ends`, `LeavingRanks.RepeatTheWrites...` and `Weights.OnlyAWriteThatWasLost...`.

**Rejected.** Sealing nothing until the hub knows would stop a cut-off region's rounds. Holding back all writes would split updates. A hub that compares values can't tell a lost write from one that was applied and then written back.

**Its cost.** A site that is killed during that cut, or whose `leave` fails for it, never repeats what was lost, though its later updates may count. A lost write reaches the run only after the cut, and so after what other sites wrote during it.
A `leave` that repeats writes waits for one more version.
