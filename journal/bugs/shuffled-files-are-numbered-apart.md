# Two Trainers shared a set, but numbered its files differently

**Found by** an independent test of the clients. Numbering a shuffled stream's files by their names had caused it.

**How it showed.** Two sites listed the same files in the same order, as `part-7` and as `part-00007`. The pass was done, with no repeat listed. Of 1,600 rows, 360 were never trained, and 360 twice. Other names for two folders did the same.

**Cause.** Equal seeds gave both sites one set, but their names sorted differently.

**Fix.** The callback undoes the shuffle, and so numbers the files as they were listed, like those of a stream with no shuffle. `datasets` keeps each shuffle's generator unused, in its releases 4.7 and 5.3, so the permutation can be drawn again.
Names still serve for `buffer_size=1` under release 5, which keeps no generator. A natural sort would have mended only the first trigger.

**Test.** `shuffled_streams.py`, whose sites now name their files at random. It also undoes nested shuffles of joined streams. The fix costs nothing.
