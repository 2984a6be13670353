# Under release 5 of `datasets`, a Trainer on shuffled Parquet slept 5 s at each file

**Found by** an independent test of the clients' fixes, one of which caused it. No release had it.

**How it showed.** With 40 files, the first step came after 101 s, and the next 11 took 25 s. Unshuffled, they took 1 s and 0.2 s.

**Cause.** [The callback](datasets-5-shuffle-is-not-handed-out.md) kept the part that interleaves files around each single file. For Parquet, its iterator sleeps 5 s when it ends or is dropped. Describing the set opened 20 of them.

**Fix.** The callback takes that part out of each file.

**Test.** `shuffled_streams.py`, with release 5.3.0 on the path. The project's environment has 4.7, so the suite can't show this bug.
