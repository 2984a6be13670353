# Two Trainers shared a set, but numbered its files differently (partly open)

**Found by** an independent test of the clients. Numbering a shuffled stream's files by their names had caused it.

**How it showed.** Two sites listed the same files in the same order, as `part-7` and as `part-00007`. The pass was done, with no repeat listed. Of 1,600 rows, 360 were never trained, and 360 twice. Other names for two folders did the same.

**Cause.** Equal seeds gave both sites one set, but their names sorted differently.

**Fix.** Files are sorted by their names without folders, with numbers compared as numbers. Equal names count as they were listed, for which the callback undoes the shuffle.
`datasets` keeps each shuffle's generator unused, in its releases 4.7 and 5.3, so the permutation can be drawn again.

**What went wrong.** The first fix used only the listed order. An independent test of it listed the files with an unsorted `glob`, and lost the same fifth.

**Second fix.** Copies whose names sort differently even so had one key, and two likenesses. `Mixture::IsReady` now refuses a site that has a set's key and another likeness.
No fix lets such a site train: it would need the first site's names, or the first row of every file.

**Third fix.** A stream that the user had named wasn't checked at all, since its rows may differ at each read. Its likeness now has two signs of the numbering: the files' names in the run's order, and the first rows of eight files, as stored and before any map.
A site is refused only if both differ. Names alone would refuse a sound copy with other names, and rows alone a generator that puts its site's paths or own random numbers into them. Rows that are the same in all eight files are no sign.

An independent test of that fix had sound copies refused, whose rows held their site's folder. A name was read from all of a source's fields, and so had a table's rows or the site's download settings in it. For a table of a million rows, that also took 19 s and 1.4 GB.
An object of the package `datasets` now counts only by the path that it wraps. A table's shards have no names, and count as listed.

**What is left.** A renamed copy with the first site's list and seed is refused, though 0.3.0 took it: `test_a_renamed_copy_that_is_listed_and_shuffled_alike_may_train` is expected to fail. Numbering by the list would let it in, but that was the first fix, which lost rows.
A named stream from `to_iterable_dataset` is never refused, since its shards have no names. An independent test shuffled the table with a seed for each site, and lost 163 of 640 rows.
Going by the rows alone would refuse the tables with a site's own paths again. `test_a_named_table_whose_rows_are_in_another_order_is_refused` is expected to fail.
Sites aren't told apart either if their orders differ only outside the eight files, or if one name stands for other files at each site. A set that 0.3.0 began has no likeness, and so no check.

**Tests.** `shuffled_streams.py`, whose sites now differ in their folders and widths. It also undoes nested shuffles of joined streams. `named_streams.py` tries 80 pairs of copies.

**Cost.** A Trainer with a named stream reads one row of eight files as it starts.
