# Joining again in a new wrapper was refused

**Found by** an independent test of the PyTorch wrapper.

**How it showed.** A job wrapped its model in a new DDP, and joined again. The first site stayed, so the second was refused for its name. With two ranks it hung.

**Cause.** Earlier sites were looked up by the outermost module.

**Fix.** An earlier site leaves if it trains any parameter of the same inner module.

**Test.** `test_joining_again_in_a_new_wrapper_takes_the_place_of_the_earlier_site`.

**Cost.** None.
