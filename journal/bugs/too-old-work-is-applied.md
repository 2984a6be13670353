# Work older than the bound was applied

**Found by** an independent test from outside, on 98bbdac: steps that were 48 versions old were applied, where the bound is 39.

**Cause and fix.** A head guessed an update's age and forgot its base. 0.2.0 [tells the leader the true base](../old-work.md#the-exact-age), and the lab's check allows only
the rule's discount again. The finder's script passes there and since.

**Test.** `SharesTest.AnUpdateThatIsOlderThanItsRegionExpectedGetsTheRestOfItsDiscount`, and the simulator's check of every update's age.
