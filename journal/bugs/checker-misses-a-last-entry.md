# The simulator called a true verdict false

**Found by** the simulator, with `--kind sites --spares --seeds 700624`. The bug was in its checker, and not in the product.

**How it showed.** "A site was told a verdict that is not the ledger's." The site had been told `refused_closed`, and the checker's ledger still had that delta as pending.

**Cause.** The checker learned entries from each hub after each step that the hub survived. In this seed a lone replica chose its grant, wrote it to its journal, told a site, and lost power, all in one step.
No other hub knew the entry, and the site read its verdict before the next process had made a step.

**Fix.** After a death in mid-step, the checker reads the entries in that hub's journal. It does not read the dead process's memory, which would excuse a verdict that was told before its entry was durable.
With the journal alone the seed passes, which shows that the verdict was true.

**Test.** `Checks.KnowWhatAHubChoseInTheStepOfItsDeath` ends a hub at each effect of such a step in turn. Without the fix it fails in three of its four clusters.
Two earlier drafts passed without the fix. The test found the step only once its hub had spares and a slow model, so that the grant came after the sites had dialled again.
