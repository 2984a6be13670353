# After a warm restart of the learning rate, every update was refused

**Found by** an independent test from outside. A lone site's rate went from 1e-5 to 2e-3, and none of its next 299 updates was taken.

**Cause.** The screen refused an update of 100 times the usual size and a tenth of the weights'. Only updates that pass become the usual.

**Fix.** It refuses only steps that are larger than the weights themselves, which count as at least 0.02. All 595 updates of the finder's script are now taken. Letting
the history age would have lost 30 updates, and admitted a broken site in the end.

**Test.** `Screen.LetsOneOrTwoSitesRestartTheirLearningRate`.

**Cost.** Smaller spikes are left to the size limit, which scales them down if the site or its region has a peer.
