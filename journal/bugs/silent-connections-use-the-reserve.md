# Silent connections used up the descriptors that a hub keeps for its disk

**Found by** an independent test of the core, as a lead.

**How it showed.** With a limit of 200 descriptors, 300 connections that never spoke stopped a needed replica's writes, with "Too many open files", until their handshakes timed out.

**Cause.** A connection that got a reserved descriptor pushed one older handshake out. That freed an ordinary descriptor, which the next connection took without pushing any out. So the reserve filled at half the speed.

**Fix.** A connection that gets a reserved descriptor pushes out all handshakes but the few that may borrow one.

**Test.** `test_silent_connections_leave_a_hub_the_descriptors_for_its_disk`, on the ports for sites and for hubs.

**Cost.** When descriptors run out, honest handshakes that are under way may be dropped too. They dial again.
