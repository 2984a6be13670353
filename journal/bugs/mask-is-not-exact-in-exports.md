# A mask that follows every step left small values in the export (partly the rule's nature)

**Found by** an independent trial of training code.

**How it showed.** Two sites masked 80% of a matrix after each step of AdamW. In the export those values had a root mean square of 0.0003, beside 0.1 for the others.
Masking the export once more changed its loss from 0.00927 to 0.00932.

**Cause.** A PyTorch site read its weights as the optimizer left them, which is before the mask. So it sent a step for each masked value, and took it back in the next update.

**Fix.** In a tensor where the loop has just set values to zero, the library reads zeros wherever the step began at one (`zeros.py`). The loop still sees its whole step. If that
stays, it is sent with the next. Hubs leave a value that no site moved as it is, so a model that was pruned before version 0 keeps exact zeros.

**What failed.** At first a step that moved nothing, as at a rate of 0, let the next one through. Now a tensor counts as masked until a step at its zeros has stayed, and the first step
that moves them is not sealed.

**Tests.** `test_steps_that_move_nothing_let_none_through_a_mask`, `test_a_model_that_was_pruned_before_joining_is_exported_with_exact_zeros`, and `test_a_value_that_a_clamp_has_held_at_zero_may_rise`.

In six runs of a small masked network with BatchNorm on two sites, the export's mean loss was 0.0027 before and 0.0026 after.

**Cost.** Such a loop pays a few more passes over the masked tensors in each step, and a copy of them. Its very last step is not sent for values that began it at zero.

**A thin mask.** The edit is noticed by samples, and another independent test found that they missed a mask of 1%. Where a parameter has zeros at `join` and its sample has none, up to 16 of them are now watched too,
until a step there has stayed. That is two small reads a step. The test is `test_a_mask_that_no_sample_meets_leaves_exact_zeros_too`.

**What remains.** A mask that begins after version 0 has to move values to zero, through codecs and momentum that only come near it. Two NumPy sites, which mask before the library
reads, made 1,500 steps:

| The mask began | Masked values that weren't zero | Their root mean square |
|---|---|---|
| Before version 0 | None | 0 |
| At step 1 | All | 0.00004, and 0.0001 at 1.2 bits |

Only sending the mask itself would end that. The manual states this, and `test_a_mask_that_begins_after_joining_comes_near_zero_in_the_export` pins it.
