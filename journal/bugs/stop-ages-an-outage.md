# The versions of a stop made an outage's work stale (a cost of P3)

**Found by** `test_the_progress_that_all_made_in_an_outage_counts_once[regions]`, in one of seven runs. The export was off by 0.169 of the progress, and the limit is 0.15.

**The wrong guess** was the codecs' new random rounding. It has made the error ten times as large, but its spread is small:

| | Runs | Error, as a share of the progress |
|---|---|---|
| 0.2.0 | 24 | 0.0023 |
| With random rounding | 24 | 0.023 to 0.028 |
| The same on overloaded cores | 13 of 16 | 0.023 to 0.029 |
| | The other 3 | 0.167 to 0.169 |

**Cause.** In those three runs the export lacked a sixth of the progress, and each receipt said so: the update was rebased to 0.83. That is the discount for an age of 5 with S = 4.
An update is as old as its first step. The versions that the hubs make as they stop come after that step's version, and a restarted hub expects one more.
That usually makes 4, and on a busy machine 5. 0.2.0 hid this, since it [undid the discount](outage-gain-undoes-discount.md). The test still expected that.

**Fix.** The test was wrong, and the product is unchanged. The test now has S = 30, with the same work and limit.
`test_stale_progress_of_an_outage_counts_for_what_its_receipts_say` has S = 2, and holds the export to the receipts. There they kept 0.6, and the error was 0.023 to 0.027.

**What is left.** With the default S, a clean restart of all hubs can cost a sixth of the outage's work, or more. Two changes might lessen that, and neither was tried.
A site could seal its first steps apart, since it usually merges the closing version at once and trains all the rest from there. And a restarted hub need not expect a version before its first delta.
`test_a_clean_restart_of_all_hubs_discounts_no_work` is expected to fail.

Two related losses have expected failures too. A region that misses over 39 versions loses its work, as P3 demands: `LateRegion.KnownBugItsWorkCounts*`.
And a sample is done however little a discount or limit left of its work, since P9 allows it in no version twice: `OpenDeltaTest.KnownBugSamplesWhoseWorkHardlyCounts*`.
