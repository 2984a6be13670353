# `data --from` and `data skip --from` named the wrong files of a stream

**Found by** an independent test of how the run hands out data.

**How it showed.** All 80 bad rows of file 4 entered in some versions. The commands listed and barred five other files, and after the restore the model got the bad rows again.

**Cause.** The commands took the version that made a file done for the one that held its rows.

**Fix.** A judgement also stores the files that it has a part of, and those that it only names as whole. The commands list and bar the first kind, and `data skip` leaves out the second. It bars repeats too.

**Test.** `test_the_files_of_some_versions_are_listed_and_barred_though_they_end_later`.

**What is left.** Repeats that are in no pass lie scattered, and each costs a range in the ledger for good. Beyond 4,096 of them, the command says that it bars none of those.
