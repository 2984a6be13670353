# Two stops exited with 0, and hid what they had left undone

**Found by** an independent test of the core.

**How it showed.** A stopping head waited for its verdicts, and a worker died. The work was refused, and the head exited with 0.
And a worker that was stopped while its head was down handed nothing over, but didn't log that its disk is still needed.

**Cause.** The end of a shift clears the head's record of unjudged work. And only a stripe that was at work offered itself to a spare, or said that none took it.

**Fix.** A stopping head remembers work that ended with a shift, and exits with 1. In a region with spares, every stop that leaves a claim on its disk with no handover logs the warning.

**Tests.** `HeadLife.AStopFailsIfItsWorkEndsWithTheShift` and `LifeCycle.AStopInAHubThatIsNotWholeSaysThatTheDiskIsStillNeeded`.

**Cost.** None.
