# A loss that was a DTensor ended the step

**Found by** an independent test of the clients, before the feature was released.

**How it showed.** Under torch's `loss_parallel()`, the step after `report_loss(loss)` raised.

**Cause.** The loss was read through NumPy, which takes no DTensor.

**Fix.** It is made whole first, as `item()` does.

**Test.** `test_a_loss_may_be_a_dtensor`.

**Cost.** None.
