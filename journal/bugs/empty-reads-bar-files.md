# One site's empty reads barred good files for all sites, for good

**Found by** an independent test of how the run hands out data.

**How it showed.** One site's copies were empty for 5 s. The pass was done without 21 of 60 files, also after a restore.

**Cause.** A site passed over an empty file with the operator's kind of bar.

**Fix.** The site tries the file again, then another site does, and then the file is failed. See [the design](../trained-samples.md). The site pauses longer with each empty file in a row, and raises after 1,000.

**Test.** `test_files_that_one_site_reads_as_empty_are_trained_by_another`, and `FailedSamples.*`.

**Cost.** A file that is truly empty looks the same. Loops end, but its pass is done only once the operator has barred it.
