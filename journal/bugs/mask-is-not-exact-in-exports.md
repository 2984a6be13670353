# A mask that follows every step leaves small values in the export (open)

**Found by** an independent trial of training code.

**How it shows.** Two sites masked 80% of a matrix after each step of AdamW. In the export those values had a root mean square of 0.0003, beside 0.1 for the others, after 300 steps and after 1,500.
Masking the export once more changed its loss from 0.00927 to 0.00932, where the site had 0.00927.

**Cause.** The site reads its weights as the optimizer leaves them, which is before the mask. Their steps are then coded and averaged, and hubs can't know which small values are meant as zeros.

**What was tried.** Nothing was built. The manual says to apply the mask to the export once more.

**Test,** expected to fail: `test_a_mask_that_follows_every_step_leaves_exact_zeros_in_the_export`.
