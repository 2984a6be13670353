# With DeepSpeed's `round_robin_gradients`, the run's tensors were scrambled

**Found by** an independent test of the training stacks, before any release had DeepSpeed.

**How it showed.** A ZeRO stage 2 site of three ranks trained and left with no error. Its export was off by 1.4 in a norm's weights, which are near 1.
A second such site had a loss of 6.0 after `join`, where the first had reached 2.5. Other stacks in that run would have got the scrambled weights.

**Cause.** `join` read each master's place from DeepSpeed's `_hp_mapping`. The setting reorders the parameters in their flat buffer, but DeepSpeed 0.20.4
computes that map from the first order. Its own `safe_get_full_fp32_param` has the same mistake, so a comparison with that function passed.

**Fix.** Every parameter is a view of the flat buffer, and so is the rank's share. `join` now takes the places from the offsets of those views.
The export then agreed with the job alone to 1e-10.

**Test.** The case `round-robin` in `tests/python/stacks/test_stacks.py`.
