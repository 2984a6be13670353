# After several restarts of a hub, lost writes to buffers weren't sent again

**Found by** an independent test of the clients.

**How it showed.** A hub restarted several times in 20 s. In about one cluster of five, a table that one site wrote lacked 38 to 558 entries, though `leave` had confirmed the last step.

**Cause.** The hub refused an update that was on its way when it replaced its model. The receipt didn't say that the work was sound, so the site dropped all unconfirmed writes, as for a NaN.

**Fix.** Such a receipt is marked like one for age, unless the update had another fault. It cost nothing.

**Test.** `OpenDeltaTest.SoundWorkOnAReplacedModelIsOnlyTooOld`.
