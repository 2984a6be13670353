# A shuffled stream of several tables was numbered as each site listed them

**Found by** an independent test of [the check of named streams](shuffled-files-are-numbered-apart.md), whose repair had caused it. No release had that repair.

**How it showed.** Two sites concatenated the same saved tables in different orders, and shuffled the stream. The pass was done, but of 256 rows, 64 were never trained and 64 twice.

**Cause.** A shuffled stream's files are sorted by name. A table's shard had been named by all of its fields, which was slow, and the repair gave it no name at all.

**Fix.** A table's first row stands for its name, in all of its shards. So the shards of one table keep their order, even if its rows differ between sites.
A table's fingerprint would have been cheaper, but it can depend on the path that the table was loaded from.

**Test.** The tables in `shuffled_streams.py`.

**Cost.** One row of each table is read.
