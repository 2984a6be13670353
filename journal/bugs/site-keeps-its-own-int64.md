# A site averaged an int64 buffer that the run holds exactly

**Found by** an independent review of [the fix for counts](int64-count-is-rounded.md).

**How it showed.** Only one of two sites named a position in `buffers`. A merge changed the 3 that it had just written to -801.

**Cause.** A site takes the run's type when the hub refuses its own. Both types have three floats, so the hub took them for the same.

**Fix.** The hub tells them apart. It cost nothing.

**Test.** `test_a_site_that_would_average_a_position_takes_the_runs_exact_type`.
