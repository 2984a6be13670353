# One log line that couldn't be written ended the receipts

**Found by** an independent test of the clients.

**How it showed.** After the reader of stderr had gone, all 32 receipts stayed pending, though `leave` succeeded.

**Cause.** The error ended the thread that takes the library's events. A full disk under `HEADWATER_RECORD` did the same, or ended the step.

**Fix.** A line that can't be written is dropped. A record that can't be written ends there, with a warning.

**Test.** `test_receipts_go_on_if_nothing_can_be_written`.

**Cost.** None.
