# `drain` succeeded with receipted work unjudged

**Found by** an independent test of the data path.

**How it showed.** A cut-off hub gave receipts, crashed and started again. `drain` called it at rest, while its delta was `pending`.

**Cause.** A head knew only its own process's deltas. Those of the one before are closed by its grant.

**Fix.** A hub is at rest only once it has its incarnation.

**Test.** `test_a_restarted_hub_is_not_at_rest_before_its_earlier_work_is_judged`, in `tests/cli/test_drains.py`.
