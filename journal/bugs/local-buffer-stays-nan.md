# A NaN outlasted the reset in a local buffer, and in a parameter that was unfrozen later

**Found by** an independent test of [the fix for local parameters](local-parameter-stays-nan.md), which had missed this case.

**How it showed.** With a local BatchNorm, training recovered, but every evaluation was NaN. With such a parameter, the loss stayed NaN.

**Cause.** The site copied only the local parameters that required a gradient when it joined.

**Fix.** It copies those that are trained at each audit, and the local buffers.

**Test.** `test_a_reset_mends_a_local_buffer_and_a_parameter_that_was_just_unfrozen`.
