# Textbook momentum was refused as an optimizer with master weights

**Found by** an independent test of the clients. An optimizer that does `v = mu * v - lr * g; p += v` raised at its first step, in any model with a parameter that begins at zero.

**Cause.** After one step from zero the weights equal the velocity, and a tensor that equals the weights was taken for their copy.

**Fix.** A tensor is a copy of the weights only if it is nearer to them than to the step that was just made.

**Tests.** `test_a_velocity_is_no_copy_of_weights_that_began_at_zero` and `test_masters_of_weights_that_begin_at_zero_are_stopped_too`.

**Cost.** If all trained weights begin at zero, real masters are found at the second step, not the first.
