# A tensor that was untied after `join` was trained but never sent

**Found by** an independent test of the clients.

**How it showed.** A site gave its head a parameter of its own at step 100 of 600. Every update was applied and `leave` succeeded, but the export had no head: its loss was 7.5, and the site's 0.002.
Two buffers that were registered from one `zeros` tensor, and then replaced, went the same way.

**Cause.** Whatever stood under an alias's name was taken for the first name's tensor. Nothing checked that they still shared their memory.

**Fix.** Each step checks that, and raises before it is made. Two tensors that no optimizer trains may be apart while they are equal, as after a move to another device.

**Tests.** `test_a_parameter_that_is_untied_after_joining_is_named_at_the_next_step`, `test_buffers_that_began_as_one_may_be_apart_only_while_they_are_equal` and `test_a_tied_model_may_assign_a_checkpoint_and_replace_a_module`.

**Cost.** Two look-ups a step for each alias, and a comparison for one that is apart.
