# A sealed delta hid an outage from its region's prediction

**Found by** repeating the test of [the spike after an outage](spike-after-outage.md) on overloaded cores. It showed in one run of 26.

**How it showed.** All links were cut for 1,700 steps. After the heal, one site's loss rose from 0.015 to 0.053 for 99 steps. No export's loss rose, and the version that ended the outage held all three regions' work in full.

**Likely cause,** from the ledger and the code. That region had sealed a delta of 51 steps early in the outage. It is long, but ends no outage, and it got a version of its own.
`LongWork::Review` looked at a sealed long delta in place of the open one. So the prediction kept only `own_share` of the region's 1,669 open steps, which fits the size of the rise.

**Fix.** The outlook is an outage if either delta ends one.

**Test.** `LongWork.ASealedDeltaHidesNoOutageFromThePrediction`. Without the fix, the region falls back to 0.95 of its progress.
