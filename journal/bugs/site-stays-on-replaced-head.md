# Sites stayed on a head that the run didn't count

**Found by** an independent test of suspected losses, and its second trigger by a trial of a fix.

**How it showed.** A head lost its links to its spare and the other regions, but not to its sites. In 70 s after the takeover its site got 699 receipts and no applied fate. Or a cut-off spare
made itself head, and a site that reached it stayed there.

**Cause.** A site dialed again only when its connection ended, and such a head takes itself for a cut-off region.

**Fix.** In a region with spares, a head that has lacked a leader or its incarnation for `takeover_s` tells its sites that it is adrift. They train on, and each second ask one other address.
They move to a head that has both. In a region that is really cut off none has, so nothing changes.

**Test.** `Heads.ASiteLeavesOneThatIsAdriftForOneThatTheRunCounts`.

**What failed.** Moving only to a higher incarnation misses the second trigger. Comparing incarnations turned out to be needless.

**Cost.** While such a region is cut off, each rank makes up to one handshake a second. Work at the old head is still lost, and reported so.
