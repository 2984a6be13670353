# `vouch` called a sound disk "empty, damaged or replaced"

**Found by** an independent test of recovery.

**How it showed.** A head with spares rebooted, and the third replica died while it fetched. `vouch` was refused with those words, in 2 of 2 runs. After a restart of that hub it worked, which `status` didn't say.

**Cause.** A head that claims its tenure counts its own disk as blank, and `vouch` reported that as a fact.

**Fix.** Since [a word no longer ends the rounds](vouched-head-forks-history.md), it is taken in any of them, and no restart is needed.

**Test.** `Recovery.AHubWithSparesTakesAWordInEveryRound`.
