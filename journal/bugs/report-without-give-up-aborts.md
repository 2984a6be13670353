# `Reader::Report` with an empty `give_up` ended the program

**Found by** an independent test of the limits.

**Cause.** It called the empty function once the first answer was "not yet".

**Fix.** An empty function never gives up, as in the reader's other waits. It costs nothing.

**Test.** `ReaderTest.AReportWithNoWayToGiveUpWaitsUntilItIsRecorded`.
