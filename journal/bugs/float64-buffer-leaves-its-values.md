# A float64 buffer of several writers leaves the values that they gave it

**Open. Found by** an independent test of the fixes.

**How it showed.** Two sites wrote values from 1e9 + 31 to 1e9 + 34. They read 1e9 - 30 to 1e9 + 95, and the export had 1e9 + 72. The error is about one step of fp32, which is 64 there.
With values that all have the same nearest fp32, it stayed in range.

**Cause.** Since [an earlier fix](changed-buffer-is-rounded.md), `Rewrite` splits a changed value anew into a high and a low float. Each is averaged over the sites that changed it.
If only one site's high float changed, the pair is no mean.

**Not fixed,** and no fix was tried. The earlier split kept such values in range, but turned a value that fell from 1e9 to 20 into 0 for good, which is worse.
A fix must treat a value's floats as one wherever a change is noticed, averaged or rebased.

**Test.** `test_a_float64_buffer_of_two_writers_stays_within_their_values` is expected to fail.

**How to avoid it.** Keep such a buffer `local`, or store its distance from a constant.
