# Under plain averaging a thin region never got a sketch

**Found by** an independent test of the core.

**How it showed.** With `outer_rate = 1` and `outer_momentum = 0`, a region that was left behind had none of its tokens applied, in three spans of 45 s. On the same link, the default rule applied all of them.

**Cause.** A sketch counts as close once its error is within so many versions' movement, and that movement was read from the momentum. A step with no momentum leaves it at zero, so no sketch was ever close.

**Fix.** When two steps in a row have no momentum, the model notes how far it moved each tensor, and the sketch goes by that. The script then had all of the region's tokens applied (one run).

**Test.** `SketchCoderTest.UnderPlainAveragingThePaceIsThatOfTheLastStep`.

**What failed.** At first one such step was enough. The default rule makes one after an outage, and it can be very long, so sketches that were far off passed: the simulator caught that in 5 of 900 uneven seeds.

**Cost.** Such a step copies and compares each tile once more, while it is in the cache. That was not timed.
