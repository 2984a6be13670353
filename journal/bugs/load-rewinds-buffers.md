# A NumPy or C++ site's load erased other sites' writes to buffers

**Found by** an independent test of the clients.

**How it showed.** A site restarted, joined, and loaded its checkpoint. `before_update` undid the load, but the export lost all 40 entries that another site had written to a buffer.

**Cause.** Only the parameters were put back, since a forward pass may write to buffers before that call. The checkpoint's buffers went out as writes.

**Fix.** When the call finds a parameter changed, it puts the buffers back too, as the PyTorch wrapper does. A loop that edits its parameters before every step loads nothing, so from its second such step on it keeps its buffers.

**Tests.** `test_a_checkpoints_buffers_erase_no_later_write` and `test_a_loop_that_edits_its_weights_after_every_step_keeps_its_writes_to_buffers`.

**Cost.** What a forward pass wrote between the load and that call goes too. A load of buffers alone is still a write, and so are the buffers of a second load in the very next step.
