# Three takeovers left a pinned version on no hub

**Found by** an independent test of the core.

**How it showed.** On busy links, each region's head was killed in turn, and came back as a spare. No hub could then export or restore the later pins, and the only advice was
to unpin them. They were whole on three running machines.

**Cause.** A new holder fetches kept versions only when its link is free, and only from other regions. A machine that had lost its stripe gave nothing from its disk.

**Fix.** A stripe that lacks a kept version also asks the other machines of its region, over their `peer_address`. They read it from the folder of the stripe that they once held.
It is checked against the ledger like anything fetched, and the other regions then get it from there.

**Not taken.** To fetch pins sooner only narrows the window, since takeovers come unasked. To keep the old machine's claim until they are fetched would swap the stripe back, and lose work.

**Test.** `test_a_pin_that_only_a_replaced_machine_has_comes_back_to_every_hub`.

**Cost.** Two mostly idle threads on each machine of a region with spares. While all machines that have the version are down, it is still unavailable.
