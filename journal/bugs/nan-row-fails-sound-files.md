# One NaN row made the other open files of a stream fail

**Found by** an independent test of the clients.

**How it showed.** With `at_once=4`, `headwater data` listed four files as failed, of which one was bad. The manual's advice would have barred all four.

**Cause.** Files had a rule of their own: two spoiled tries made one fail. All files of the spoiled update came again together, and met at the same row.

**Fix.** That rule is gone, and files go through `Suspects` as samples do. A trial waits until the files that were spoiled have ended, so that none is open twice.
At first it also waited while the loop waited at another set's end, and an independent test of the fix hung there: `test_a_file_that_stays_open_after_a_refusal_holds_up_no_other_set`.

**Test.** `test_a_row_that_always_gives_nan_makes_only_its_own_file_fail`.

**Cost.** Finding the file takes more refusals than the two that it took, and each repeats the files that were open.
