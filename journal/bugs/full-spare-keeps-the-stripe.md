# A spare with no room kept a stripe from the worker that had returned

**Found by** an independent test of hubs' machines.

**How it showed.** A spare had room for steps, but not for the weights. It took a killed worker's stripe, and the region's work still didn't count 90 s after that worker was back.

**Cause.** A new worker gave way only after one unbroken trouble of its disk. Each step that fitted ended the trouble.

**Fix.** Until its hub is [stocked](../nothing-owed.md), a holder remembers its disk's first failure. If the disk fails again `takeover_s` or more later, the holder gives way to a better claim.
A spare that is only slow to borrow has no failures, and keeps the stripe.

**Test.** `test_a_spare_that_cannot_store_the_stripe_leaves_it_to_its_worker`.

**Cost.** None was seen.

**What is left.** Such a spare gives way to the returning worker, but not to a second spare. This was only read.
