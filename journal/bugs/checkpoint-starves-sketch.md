# A checkpoint starved a thin hub's sketch for good

**Found by** the simulator, once it no longer excused thin regions at 4 bits: 3 of 844 `--uneven` seeds.

**How it showed.** On a tenth of a link, a frame of 200 bytes came 11 versions after it was coded. The sketch never came close, and the region's work was refused for 900 s.

**Cause.** After 10 s without a frame, a hub took its sources for silent and began to fetch a checkpoint. One shard of that took over 10 s, so the frames stayed late, and the fetch went on.

**Fix.** A hub that is left behind gives its link to steps only once versions have stopped too, for two periods and 10 s. A first fix had only the 10 s, and let the fetch begin between the versions of a beat of 26 s. By reading, a source also forgot its copy after 60 s without a request, which one pass on such a link can outlast.
The hub now reminds its sources every 15 s.

**Tests.** `SketchTest.KeepsTheLinkWhileVersionsGoOnThoughItsFramesAreSlow`, `ASourceHearsFromItThroughoutAPassOfMinutes`, and the simulator's `--uneven`, which now requires every region's work.
