# A hub's pause ended a site that had just restarted

**Found by** an independent test that followed up leads from reading the code.

**How it showed.** A site's machine died without closing its connection, and the job started again at once. The hub then paused for 11 s. `join` failed with "another process is connected as site", in 3 of 3 runs.

**Cause.** The site gave up 2 T after the first such refusal, by its own clock. A hub finds a dead namesake silent only while the hub runs.

**Fix.** The site counts only the time in which refusals keep coming. A gap between two counts as at most T/4, which also covers a hub's outage.

**Test.** `Dialing.AHubsPauseDoesNotUseUpASitesPatienceWithItsNamesake`.

**Cost.** A true namesake is refused for good after no fewer than nine tries.
