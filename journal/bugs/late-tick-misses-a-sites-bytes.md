# A busy stripe missed a site's bytes, and the site was removed as silent

**Found by** `Stripes.ASiteIsNotSilentWhileAnyStripeGetsItsUpdate`, which failed once at a load of 150.

**How it showed.** A site was removed as silent after 0.8 T, though a chunk of its update had reached a stripe every 0.8 s.

**Cause.** At each tick, a stripe told the head of a site whose last bytes were under one tick's period old. On crowded cores a tick comes late, so bytes that came just after the last tick were too old for the next.
That matters only while the control connection is starved, as on a full link.

**Fix.** The stripe looks back to its last tick, however long ago that was. The check for a stalled chunk now does the same. It costs nothing.

**Test.** `Stripes.AStripeThatIsLateToLookStillTellsOfTheBytesThatCame` holds the stripe's thread up, and fails without the fix.

**The older reports** of running sites that were removed on crowded cores probably have another cause, which has no fix. The lab runs sites ten nice levels below its hubs.
With three labs on four cores, a chaos seed removed two sites whose loops stepped on, while their link threads showed no sign of life for over a second.
So we ran four seeds at once on four cores, and read the kernel's count of each link thread's wait for a core. It waited over 0.8 s 358 times in four minutes, and up to 2.0 s. With a T of 2 s, P5 allows 1.6 s.
One site was removed in those runs, and we could not match that to one wait. A site whose threads get no CPU is silent by P5, and a hub can't tell it from a dead one.
