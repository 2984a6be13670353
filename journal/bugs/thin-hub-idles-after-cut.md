# A thin hub took a cut for the beat, and fetched nothing for twice as long

**Found by** an independent test of the core.

**How it showed.** A hub that was left behind was cut off for 90 s, and the sites ended meanwhile. Its link came back and was widened, but stayed unused for 195 s.

**Cause.** The fix for [a checkpoint that starves a sketch](checkpoint-starves-sketch.md) keeps the link for the sketch until the next version is overdue. It took the time between the last two versions that the hub had seen for the period.

**Fix.** It takes the shorter of the last two gaps. Dividing the gap by the versions in it would have left a cut, or a drain, in which only one was made.

The script then had the hub caught up after 18 s (one run).

**Test.** `SketchTest.ACutIsNotTakenForTheBeat`.
