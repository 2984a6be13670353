# Two Trainers shared a set, but numbered its files differently (partly open)

**Found by** an independent test of the clients. Numbering a shuffled stream's files by their names had caused it.

**How it showed.** Two sites listed the same files in the same order, as `part-7` and as `part-00007`. The pass was done, with no repeat listed. Of 1,600 rows, 360 were never trained, and 360 twice. Other names for two folders did the same.

**Cause.** Equal seeds gave both sites one set, but their names sorted differently.

**Fix.** Files are sorted by their names without folders, with numbers compared as numbers. Equal names count as they were listed, for which the callback undoes the shuffle.
`datasets` keeps each shuffle's generator unused, in its releases 4.7 and 5.3, so the permutation can be drawn again.

**What went wrong.** The first fix used only the listed order. An independent test of it listed the files with an unsorted `glob`, and lost the same fifth.

**What is left.** Sites whose copies have names that sort differently even so, or who list an unshuffled, named stream in different orders, still number the files apart.
The run would have to refuse a site that has a set's key and another likeness. `test_copies_with_unrelated_names_have_one_numbering` is expected to fail.

**Test.** `shuffled_streams.py`, whose sites now differ in their folders and widths. It also undoes nested shuffles of joined streams. The fix costs nothing.
