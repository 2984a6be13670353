# A removed region came back with an older cluster file

**Found by** an independent test of the operator's tools.

**How it showed.** With its table deleted, the hubs started without a word. Its credential drained the run again, and the next region took its number
and its books.

**Cause.** A running hub refused such a file, but a disk knew only the regions that it was formatted with.

**Fix.** Each machine records the regions that don't vote, and which are removed, in `DATA/regions`, and `serve` refuses a file that contradicts that.
A check against the ledger was tried first: it misses a renamed region, and a restart before the region's work is closed. A machine with a new disk
and an old file has nothing to check against, and is like one that never got the file.

**Test.** `test_a_hub_refuses_to_start_with_a_file_that_forgets_a_region`, in `tests/cli/test_revocations.py`.
