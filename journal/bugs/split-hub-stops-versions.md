# A split inside a striped hub stopped a bare majority

**Found by** an independent test of the core.

**How it showed.** One of three regions was down. Another had two stripes and two spares, and split into two hubs. There were 0 to 7 versions in 40 s, against 102.

**Cause.** [The rule that turns a rival away](unheard-spare-stops-versions.md) held only for stripe 0. The two workers took the other regions' sessions from each other.

**Fix.** A worker's hello names its head, and every stripe is told which heads count. The same rule then holds for all. The finder's script made 110 versions.

**Test.** `MeshTest.AWorkerOfAHeadThatCannotTakeOverLeavesTheOtherWorkerItsSession`.

**Cost.** None. An earlier release ignores the new fields.
