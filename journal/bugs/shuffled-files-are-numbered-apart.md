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

**Fourth fix.** That left three gaps. A renamed copy with the first site's list was refused. A named table that each site had shuffled lost 163 of 640 rows. And orders that differed only outside the eight files passed.
[A survey](../sets-are-content.md#streams) now covers every file, and a copy that is refused by its names tries its own list next. `copied_streams.py` tests all three. Files behind URLs are compared by their names.

**What is left.** A set that an earlier release began has no survey, and keeps the older check. To take the first survey that comes would fix a wrong one for good, if that site's copy were the wrong one.
`test_a_set_of_an_earlier_release_is_compared_in_every_row` is expected to fail. The older check is also all that compares a site that reads URLs with one that has the files on its disk.

**Tests.** `shuffled_streams.py`, whose sites now differ in their folders and widths. It also undoes nested shuffles of joined streams. `named_streams.py` tries 80 pairs of copies.

**Cost.** A Trainer with a named stream reads one row of eight files as it starts.
