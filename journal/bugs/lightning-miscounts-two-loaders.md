# With two loaders, Lightning made unrecorded repeats, or left a done batch untrained

**Found by** an independent test of the clients, with sets of 56 and 40 samples.

**How it showed.** In Lightning's default mode, the short set's last batch was trained five times, and the ledger had no repeat. With `min_size` and accumulation, 84 samples were done and 80 trained.

**Cause.** Lightning fetches one step ahead, from all loaders at once.

- It begins the short loader again while it is handing that loader's last batch to the loop. The new iteration took the batch back, and gave it out again.
- If one loader has ended, it drops what it has just fetched from the others. The site took the length of Lightning's queue for all that the loop hadn't got.

**Fix.** Such a new beginning goes on with the old iteration, which has ended. And each batch has the number of its fetch, so it counts only once Lightning has delivered that fetch.

**What went wrong.** With workers, a new epoch at first passed for such a beginning too, and an independent test of the fix lost the batch that its loop had dropped. Only a call from within a fetch counts now.

**Not built.** To fill the epoch with recorded repeats would train a set more often than its `passes`.

**Test.** `test_lightning.py`. CI now installs Lightning, which no test had run.

**Cost.** In the default mode, the rest of the long set isn't trained unless the short one has `passes=None`. That was already so once versions held the short set.
