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

**What is left.** With the default S, a clean restart of all hubs can cost a sixth of the outage's work, or more.
`test_a_clean_restart_of_all_hubs_discounts_no_work` reads the receipts with S = 2, where the discount is certain, and is expected to fail.

**Tried, and undone.** A site sealed its first steps apart if it had lost its hub, knew its last update's fate, and had a newer version than its work began from. The rest of the outage then dates from the closing version.

| Two regions on real hubs | Runs of each | Without it | With it |
|---|---|---|---|
| What the export holds of the outage, with S = 2 | 3 | 0.75 | 1.00 |
| With S = 4 | 3 | 1.00 | 1.00 |
| The hubs restart with other `lan_bits` | 2 | Nothing is lost | Each site loses the sealed steps |

So it works, but it turned a reported discount on busy machines into a certain loss in another case. A sealed update can't be coded anew.
It also helps only if the site has the closing version before its hub ends, which nothing ensures. And a short update would then come before each long one, as after a crash, where that may [raise the loss](outage-raises-a-settled-loss.md).
A whole fix needs a hub that takes an update in any codec, and that waits for its sites' last download.

Expecting no version before a restarted hub's first delta is untried.

A related loss has an expected failure too. A region that misses over 39 versions loses its work, as P3 demands: `LateRegion.KnownBugItsWorkCounts*`.
Samples whose work counts for under a half [are dealt once more](../true-books.md), and that page says why the closing version still counts toward age.
