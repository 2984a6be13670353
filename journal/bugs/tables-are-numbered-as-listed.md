# A shuffled stream of several tables was numbered as each site listed them

**Found by** an independent test of [the check of named streams](shuffled-files-are-numbered-apart.md), whose repair had caused it. No release had that repair.

**How it showed.** Two sites concatenated the same saved tables in different orders, and shuffled the stream. The pass was done, but of 256 rows, 64 were never trained and 64 twice.

**Cause.** A shuffled stream's files are sorted by name. A table's shard had been named by all of its fields, which was slow, and the repair gave it no name at all.

**Fix.** The least first row of a table's shards stands for its name. So the shards of a single table keep their order, even if its rows differ between sites.
A table's fingerprint would have been cheaper, but it can depend on the path that the table was loaded from.

**What went wrong.** The first form read only a table's first shard. The same tester shuffled each table with a seed for each site, which puts another shard first, and lost 56 of 256 rows.

**Test.** The tables in `shuffled_streams.py`.

**Cost.** One row of each shard is read, which took 1.4 s for 512 shards on a busy machine.
