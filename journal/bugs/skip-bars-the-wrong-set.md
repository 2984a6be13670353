# `data skip --set 1` barred another set's samples

**Found by** an independent test of the operator's tools.

**How it showed.** The sets were named `1` and `2`, and the bar went to the second.

**Cause.** A set's number won over another's name.

**Fix.** Such a word is refused, and `#1` always means a number.

**Test.** `test_a_word_that_is_one_sets_number_and_anothers_name_bars_nothing`.
