# A hook that cleared the gradients hid the weight decay

**Found by** the project's own trials of training code.

**How it showed.** With `zero_grad` in an optimizer's post hook, a site reported no decay and no noise, so its decay counted as work. After 400 steps of AdamW a lone site's export had a loss of 0.0372, and 0.0364 without the hook.
Optimizers that step in the backward pass were right.

**Cause.** The wrapper took the parameters that had a gradient after the step for the trained ones, and torch runs an optimizer's own hooks first.

**Fix.** It notes the gradients before the step too. One that is gone afterwards counts if torch has counted a write to its parameter, since a hook may also clear it to skip that parameter.
A fused step counts no write, so there it counts if the optimizer has no pre hook.

**Test.** `test_a_hook_that_clears_gradients_hides_only_a_step_that_it_prevents`.

**Cost.** Two more passes over the list of parameters in each step. An optimizer that writes through `.data`, or a fused one with both kinds of hook, still hides its decay in this way.
