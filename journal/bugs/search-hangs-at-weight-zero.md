# A mixture never ended if a set lost its weight during the search for a bad sample

**Found by** an independent test of the clients.

**How it showed.** One sample gave NaN shortly before its set's weight fell to 0. The loop waited for ever, and four sound samples of the other set stayed leased.

**Cause.** The next trial had only places of the set with no weight, so no batch drew them. The other set's suspects waited behind that trial.

**Fix.** A loop that waits already drops the trials of sets that it doesn't ask for. A set with no weight now counts as one of those.

**Test.** `test_the_search_ends_though_the_bad_samples_set_loses_its_weight`. The fix costs nothing.
