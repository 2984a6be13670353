# An update was applied whose ranks held different steps

**Found by** an independent test of the clients.

**How it showed.** After the trigger of [the ranks' deadlock](ranks-deadlock-after-restart.md), the job ended two steps later. The export held two steps for
rank 0's values only, and two others for rank 1's only. One rank's `Leave` confirmed it.

**Cause.** The hub compared only how many steps the ranks offered.

**Fix.** An Offer also says where its steps begin: the number of the ranks' last common reset, which now grows with each reset, and the steps sealed since. The
hub refuses an update whose ranks differ in either. The steps alone would not do, since they begin at zero after every reset.

**Test.** `Ranks.EquallyManyStepsAreNotTheSameSteps`, and the simulator's check of every folded update.

**Cost.** A few bytes an Offer.
