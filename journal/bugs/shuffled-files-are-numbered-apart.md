# Two Trainers shared a set, but numbered its files differently (partly open)

**Found by** an independent test of the clients. Numbering a shuffled stream's files by their names had caused it.

**How it showed.** Two sites listed the same files in the same order, as `part-7` and as `part-00007`. The pass was done, with no repeat listed. Of 1,600 rows, 360 were never trained, and 360 twice. Other names for two folders did the same.

**Cause.** Equal seeds gave both sites one set, but their names sorted differently.

**Fix.** Files are sorted by their names without folders, with numbers compared as numbers. Equal names count as they were listed, for which the callback undoes the shuffle.
`datasets` keeps each shuffle's generator unused, in its releases 4.7 and 5.3, so the permutation can be drawn again.

**What went wrong.** The first fix used only the listed order. An independent test of it listed the files with an unsorted `glob`, and lost the same fifth.

**Second fix.** Copies whose names sort differently even so had one key, and two likenesses. `Mixture::IsReady` now refuses a site that has a set's key and another likeness.
No fix lets such a site train: it would need the first site's names, or the first row of every file.

**What is left.** A set that the user has named is not read, since its rows may differ at each read. Its files can still be numbered apart.
That case of `test_a_copy_whose_files_sort_in_another_order_is_refused` is expected to fail.

**Test.** `shuffled_streams.py`, whose sites now differ in their folders and widths. It also undoes nested shuffles of joined streams. The fix costs nothing.
