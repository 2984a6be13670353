# A version of -1 was taken for the largest number

**Found by** an independent test of the operator's tools.

**How it showed.** `restore DIR -1` asked for version 18446744073709551615.

**Cause.** The command line's library reads unsigned numbers with `strtoull`.

**Fix.** Every such argument refuses a minus sign.

**Test.** `test_a_negative_version_is_not_taken_for_a_huge_one`.

**Cost.** None.
