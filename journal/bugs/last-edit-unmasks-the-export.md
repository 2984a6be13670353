# An `editing` block put masked weights into the export

**Found by** an independent test of [the fixes to last edits](busy-rank-sends-half-an-edit.md), which caused the first case.

**How it showed.** The last step was followed by a block that clipped another tensor, and then by the mask. In the export, 984 of 1,031 masked weights weren't zero, by up to one step.
With the mask before the block at every step, none was zero, in 0.3.0 too.

**Cause.** A block's end now copies the model to the library, and it didn't [hide the step that the mask would undo](mask-is-not-exact-in-exports.md). And the block's own look used up the change by which the site learns of a mask.

**Fix.** The site remembers where it hid the last step, and hides it again unless the block has moved that value away from zero. Hiding all such values would drop an edit that revives a weight. The block's look notes masks too. Both cases now export exact zeros, and so does a block that clips or shrinks the masked tensor.

Another independent test put the mask itself in the block, and no masked weight was zero in the export. The block's end now notes masks too, as `test_a_mask_in_an_editing_block_lets_no_step_through` shows.

**What is left.** If the last block scales the masked tensor up, and the mask comes after the block, the masked values keep one step. Their change looks like that of a revived weight.

**Test.** `test_a_last_edit_lets_no_step_through_a_mask`, whose growing case is expected to fail, and `test_a_mask_is_seen_though_an_edit_always_follows_it`.

**Cost.** Between steps, a byte for each value of a masked tensor, and three more passes over such a tensor in each step. The time was not measured.

**Fixed.** A mask now belongs in the step's `training` block, so the site never reads a masked value's step, and hides nothing. [An undeclared mask is refused](../exact-edits.md). The growing case passes.
