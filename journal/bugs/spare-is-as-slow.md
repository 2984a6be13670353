# A slow head gave way to a spare that was as slow (partly open)

**Found by** an independent test of the core.

**How it showed.** Every fsync of every machine took 500 or 800 ms. After a minute or two, one head after another exited with 1, and each lost its region's unjudged work.

**Cause.** A disk counted as slow by its share of time in slow calls. A spare writes only its copy, so its share stays small.

**Fix.** A spare is also slow while its last four syncs of a folder have each taken 100 ms. Every durable write ends with such a sync, whose time doesn't grow with the model.
The time of any call would have marked every spare of a large model as slow.

**Cost.** A spare that takes 150 ms a sync no longer relieves a head that takes a second.

**What is left,** as an independent test found. If both disks turn very slow at the same moment, the stalled head makes too little to copy, and the spare's last syncs are from before. The head then still gives way.
Left to try: a small write of the spare's own, now and then. `Placement.KnownBugASlowHeadStaysWhileItsSparesDiskIsUntried` is expected to fail.

**Tests.** `Placement.ASpareWhoseEverySyncIsSlowSaysSoThoughItsDiskIdles` and `WatchedFiles.SyncsAreSlowOnlyWhileAllOfTheLastFewWere`. The finder's script passes. It takes minutes, and is not in the suite.
