# A fault lost rows of a stream's done files

**Found by** an independent test of P9. After a kill, a pause and a hub's crash, 16 rows of files that the ledger called done were in no version.

**Cause.** The update with a file's last row made the file done, whatever had become of the updates with its other rows. The manual allowed this, but the promise didn't.
Reading the code showed two more ways. A skipped step's rows never came again. And Accelerate reads a batch ahead, so a Trainer could name a file one step before its last rows.

**Fix.** An update names a file only when all earlier updates with its rows are applied. [The entry on loaders](../data-loaders.md#when-a-file-is-done) has the options.

**Test.** In `test_a_fault_in_the_middle_of_a_file_loses_no_row`, the old code lost 4 rows to a refusal and 20 to a crash of the hubs.
