# The ledger recorded no repeats for a stream

**Found by** a reading of the manual against P9.

**How it showed.** After a fault or a site's stop, unfinished files were trained again from their start. One check drew 528 repeats in 4,816 rows, and the ledger had none.

**Cause.** An update named a file only at its end, so the ledger knew nothing of a file that was begun.

**Fix.** Each update lists its readings, and a second reading of a place is a repeat. See [the design](../trained-samples.md).

**Test.** `Streams.UnderRandomFaultsTheLedgerKnowsEveryPartAndEveryRepeat` and `test_a_file_that_a_stop_leaves_unfinished_is_a_recorded_repeat`.

**Cost.** A few bytes for each open file in each delta. Files that were open before an upgrade from format 4 aren't known.
