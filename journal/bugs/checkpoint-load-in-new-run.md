# A distributed checkpoint's load was undone in a new run

**Found by** an independent test of the PyTorch wrapper.

**How it showed.** After `join`, the usual `get_state_dict`, `dcp.load` and `set_state_dict` gave only a warning. The checkpoint had a loss of 0.004, and the run went on at 0.8.

**Cause.** `get_state_dict` makes an optimizer's state by an empty step. That was taken for the site's first, so the load no longer came before it.

**Fix.** The work on restarts had already ended this: a step inside torch's `_init_optim_state` is no step. The finder's script failed at 98bbdac, and passed without a further change.

**Test.** `test_the_empty_step_of_a_distributed_checkpoint_hides_no_load`.
