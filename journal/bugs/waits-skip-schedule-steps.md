# Each wait for samples skipped a step of the schedule

**Found by** a developer, while reading the code for [the merge after a wait](wait-is-half-a-step.md).

**How it showed.** A lone site trained five sets in turn, and `catch_up` didn't return 0 to 19.

**Cause.** The site seals its last work with an empty step of its own. The schedule's clock counted that as a step of the loop.

**Fix.** The site keeps the numbers of its own empty steps apart, and takes them out of both counts that the clock reads. It costs a number for each such step.

**Test.** `test_the_waits_between_passes_skip_no_step_of_the_schedule`, which fails without the fix.
