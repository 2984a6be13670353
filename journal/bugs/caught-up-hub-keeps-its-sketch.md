# A hub that had caught up with an idle run went on giving sites the sketch

**Found by** an independent test of the core.

**How it showed.** A site that joined there got the last version's number and digest, but a tensor that nobody had moved was 1% off.

**Cause.** The sketch reached the last version first. The exact one had the same name, so no adoption was due.

**Fix.** An exact version always replaces a sketch of itself.

**Test.** `Pace.AHubThatHasCaughtUpWithAnIdleRunGivesUpItsSketch`.
