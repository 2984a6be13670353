# Trainers that shuffled one stream with different seeds didn't split it

**Found by** an independent test of how the run hands out data.

**How it showed.** The run had two sets, and up to 27% of the rows were trained twice in under an epoch. With a named set, sites would have split files that each numbered differently.

**Cause.** `shuffle` permutes the files, and the callback numbered them, and read its probes, above it.

**Fix.** The callback numbers a shuffled stream's files by their names, from the last part of the path on. Its likeness comes from the first unshuffled rows of eight of them.
A set of format 4 has no likeness, and keeps the stream's own numbers.

**Test.** `shuffled_streams.py`.

**Option.** To number the files by their first rows needs no names, but opens every file at each start.
