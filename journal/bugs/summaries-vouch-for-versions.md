# `status` may call a version good on too little evidence (open)

**Found by** an independent test of weighing. A version is to be good only if sites with nine tenths of the tokens reported their usual loss from it.

| How it shows | Cause | Left to try | Expected to fail, in `RunHealthTest` |
|---|---|---|---|
| Three sites of a region have a far loss. The largest has 40% of the tokens, and counts as sound | A tally names only the two furthest sites | Send the share of all far sites | `KnownBugALargeSiteWithAFarLoss*` |
| Sites report rarely, and by turns. One's old loss vouches for versions in the middle of its fault | The good stretch grows to the base of whichever delta brings a loss | Keep the base of each region's oldest report | `KnownBugAnOldLossVouches*` |
