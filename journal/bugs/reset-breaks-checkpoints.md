# After a reset, checkpoints couldn't be saved or loaded

**Found by** an independent test of the clients. [The fix to Adam's steps](reset-makes-adams-steps-huge.md) had caused it.

**How it showed.** After one NaN, Megatron-Core's next save failed, since its parameters had different counts of steps. A distributed checkpoint from the step of the reset lacked keys, and didn't load.

**Cause.** The reset emptied the state of only those parameters whose moments were ruined.

**Fix.** A state keeps its keys, and becomes zero. Only NAdam, ASGD, Rprop and L-BFGS are emptied, since their new states aren't zero. If any moment of any rank is ruined, torch's Adam begins anew for all parameters.
Other optimizers keep their sound states, which may hold weights.

**Test.** `test_after_a_reset_all_parameters_have_a_whole_state_with_one_count`.

**Cost.** A NaN in one tensor now costs all of Adam's moments. With clipping by the norm, it already did.
