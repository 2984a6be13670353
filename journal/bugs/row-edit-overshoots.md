# One large edit of a row went out as work (partly open)

**Found by** an independent test of the clients.

**How it showed.** Two sites set an unused row of an embedding from 0 to 1, as for a new token. Nothing raised, and the export had 1.4 to 1.6 there.

**Cause.** The 64 sampled values of a tensor missed the row, and the update rule scaled the edit like a gradient.

**Fix.** On a CPU, a matrix that the loop may have written to is compared whole with the library's copy. If fewer than half of its rows or columns changed, and one of them was turned by over half a typical one's length,
that is a large edit of a part: it is undone, and an error unless the matrix is edited again after the next step. Rescaling a row doesn't turn it, so `max_norm` and normalizing stay work.

**What failed.** The first rule dropped two steps of a clamp in a table of zeros, where a typical row is a single step. An edit that only shrinks values of such a table is now work.

**Tests.** `test_new_values_for_one_row_are_named_and_not_sent`. Against false alarms: `test_rows_may_get_new_values_in_a_table_that_is_edited_after_every_step`, `test_a_few_rows_may_be_normalized`
and `test_a_clamp_may_take_a_few_rows_back_to_their_first_values_after_every_step`.

**Cost.** A pass at each step over the matrices that aren't lent, which were already copied at each step. A loop that resets dead rows now and then gets the error that the manual names.

**What is left** (no test). Such an edit still passes on a GPU, where the step would have to wait for the comparison. So it does in a vector, in a matrix that is edited after every step,
and between two optimizers in one that the first has trained.
