# A Trainer that ended with its passes warned that `max_steps` had ended it

**Found by** an independent test of [the fix for a single pass](single-pass-misses-rows.md), which had caused it. No release had it.

**How it showed.** Another job had asked for more passes of the set, as every Trainer of 0.3.0 does. The job ended rightly, and then said that its last pass wasn't done.

**Cause.** The callback ends a job by lowering `max_steps`. The warning looked only at that, and at whether the run had more samples.

**Fix.** It is left out if the job's own passes are over.

**Test.** `test_it_ends_with_its_own_passes_though_another_site_has_asked_for_more`.

**Cost.** None.
