# One pause let a site's padded steps count for good

**Found by** `test_steps_that_a_regions_only_site_never_made_are_not_counted`, in one of seven runs on a busy machine.

**How it showed.** A site reported 128 steps for each that it made. The hub booked 77 times its peer's tokens, and gave it a share of 0.97 for 40 versions.

**Cause.** [The `Meter`](../miscounts.md) holds back steps that are 10 times as quick as before, if they also move the weights far less than the site's *last* believed update.
A padded update that came with a pause was not quick enough, so it was believed. No later update was far smaller than that one.
Two such updates also raised the earlier pace, until the jump was no longer absurd. The failed run kept no record of single updates, so either may have happened in it.

**Fix.** The size is compared with the median of the believed updates. An update that is far smaller, and quicker at all, seems padded.
It is lowered if the site is already distrusted. Otherwise it counts, but sets the earlier figures only after 64 in a row, [like a slow jump in tokens](slow-start-hides-a-miscount.md).

**What is left.** The paused updates before the first absurd one count in full. If the hub restarts just then, it takes their figures from the ledger.

**Tests.** `MeterTest.NorDoSuchStepsBecomeTheEarlierFigureIfTheFirstComeWithAPause` and `MeterTest.NorDoesALaterPauseLetThemCount` failed without the fix.
`MeterTest.StepsThatBecomeSmallerAndQuickerCountInFull` has the honest case. The Python test passed 54 of 54 runs, 30 of them on overloaded cores.
