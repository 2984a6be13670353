# An export lacked a quarter of its earliest steps

**Found by** a second reading of a test that had been loosened. A mask that began after version 0 was 9% to 11% from zero in a short run's export, also with lossless codecs.

**How it showed.** In one lossless region, an export held 0.75 of the earliest applied steps, in any tensor.

**Cause.** The momentum follows the versions' lengths and the run's age. What M is worth follows the momentum, so each change revalued all work that M still held.

**Wrong guess.** We had blamed compression, and then made the test longer. A mask is applied again in each step, so more versions hid the loss.

**Fix.** Each version of the default rule carries the last look-ahead less its own. The prediction then never moves with the constants. The ledger already had the field, so old versions replay as before.

**Also tried.** A carry for the momentum's change alone, which lets the prediction follow the lead. It was no better in eight bowls, and would jolt the prediction whenever a version lacks some regions.

**Tests.** `test_one_region_exports_the_sum_of_its_steps_at_any_pace`, `RuleChange.AClosingVersionHoldsEachStepOfOneRegionOnceAndOfSeveralAtLeastOnce`, and `test_a_mask_that_begins_after_joining_is_exact_in_a_short_lossless_run`.
The simulator's checker forbade such a carry, and now demands exactly that one.

**Cost.** One more multiply-add over M in each version. [The losses](../closing-version.md#always-closing-on-the-prediction) of decayed language models rise by about 0.003, and the stand-in's by up to 0.018.

An earlier suspect had exports with 92% to 99% of a short run's work. That fits this cause. With several regions, a step still counts from `lead` to `gain` times, as the rule intends.
