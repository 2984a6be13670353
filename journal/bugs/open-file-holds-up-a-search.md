# An open file held up the search for a bad sample in another set

**Found by** an independent test of [the search among files](nan-row-fails-sound-files.md), which had caused it. No release had it.

**How it showed.** After one NaN step, a loop that also drew on a stream hung at its set's end, with 396 samples done and 4 leased.

**Cause.** The suspects were held until the stream's spoiled file had ended. The loop read no more of that file, since it waited for the suspects.

**Fix.** A trial no longer waits for such a file while the loop waits at another set's end.

**Test.** `test_a_file_that_stays_open_after_a_refusal_holds_up_no_other_set`.
