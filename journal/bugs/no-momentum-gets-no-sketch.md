# Under plain averaging a thin region never got a sketch

**Found by** an independent test of the core.

**How it showed.** With `outer_rate = 1` and `outer_momentum = 0`, a region that was left behind had none of its tokens applied, in three spans of 45 s. On the same link, the default rule applied all of them.

**Cause.** A sketch counts as close once its error is within so many versions' movement, and that movement was read from the momentum. A step with no momentum leaves it at zero, so no sketch was ever close.
The default rule makes such steps too, at a closing and after an outage.

**Fix.** When a step has no momentum, the model notes how far it moved each tensor, and the sketch goes by that. The script then had all of the region's tokens applied (one run).

**Test.** `SketchCoderTest.UnderPlainAveragingThePaceIsThatOfTheLastStep`.

**Cost.** Such a step copies and compares each tile once more, while it is in the cache. That was not timed.
