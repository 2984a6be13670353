# A hub that started on a full disk exited

**Found by** an independent test of disk faults.

**How it showed.** `serve` ended with "No space left on device", where a running hub waits and goes on.

**Cause.** Any failure of a process's first start was fatal, so that a mistake shows at once.

**Fix.** A start is tried again if an open file refused a read or a write, unless a spare can take the stripe. A folder that can't be opened is still fatal.

**Test.** `test_a_hub_that_starts_on_a_full_disk_goes_on_once_it_has_room`.

**Cost.** None.
