# A restart during the first start made a replica wait like a rebooted one

**Found by** an independent test that killed hubs while a new run began.

**How it showed.** Three of five formatted replicas started, and one was restarted just after it had answered a peer. The run never began.

**Cause.** That answer put the disk in use, but the counter began only after recovery. The next process found a used disk with no proof.

**Fix.** The counter begins when a formatted disk is opened, and a current disk that has no epoch yet goes on introducing itself. A first try
began the counter with the first save, and failed in its 19th attempt: a kill fits between the disk's head and the counter.

**Tests.** `Recovery.AFirstStartGoesOnAfterARestartOfTheProcess`, and `StoreTest.ADiskIsFormattedUntilItsAcceptorIsSaved`, which had pinned the bug.

**Cost.** None.
