# A buffer that the loop replaced was sent stale, or crashed the step

**Found by** an independent test of the clients.

**How it showed.** A target network in `buffers` was renewed by `deepcopy`, and the export's was off by 61%. And a buffer that was assigned under `inference_mode`, or as `x.expand(n)`, made the next merge raise torch's error.

**Cause.** The wrapper looked for replaced modules only at its audits, up to 256 steps apart. And it wrote in place to whatever a buffer had become.

**Fix.** Each step checks that the modules and parameters are the same objects, if the model shares any untrained tensor. A buffer that takes no write is replaced by a copy. That at first missed frozen parameters in `buffers`.

**Tests.** `test_a_module_in_buffers_may_be_replaced_by_a_copy` and `test_a_buffer_may_be_assigned_a_tensor_that_takes_no_write`.

**Cost.** One look-up for each module in each step of such a model.
