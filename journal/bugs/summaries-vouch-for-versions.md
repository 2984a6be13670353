# `status` called a version good on too little evidence

**Found by** an independent test of weighing. A version is to be good only if sites with nine tenths of the tokens reported their usual loss from it.

| How it showed | Cause | Fix |
|---|---|---|
| Three sites of a region had a far loss. The largest had 40% of the tokens, and counted as sound | A tally names only the two furthest sites, by loss or by size | The far sites that it doesn't name are added to its share of silent tokens |
| Sites reported rarely, and by turns. One's old loss vouched for versions in the middle of its fault | The good stretch grew to the base of whichever delta brought a loss | Each region has the version of its oldest current report. The stretch ends where those that lag behind, with the doubted ones, pass a tenth of the tokens |

The second had the same trigger among the sites of one region, since a tally had one base for all. A tally now has `reported_from` if some of its sites are between two reports.

**Cost.** With rare reports, the last good version is older by up to one interval between reports. Within a region the oldest report counts, however small its site is.
A region that drops out holds the good version back for up to 32 versions.

**Tests.** `RunHealthTest.ALargeSiteWithAFarLoss*` and the three after it, `Health.TheLedgerHasTheWholeShareOfFarLosses` and `Health.ADeltaNamesTheOldestReport*`.
