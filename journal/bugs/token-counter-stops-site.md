# A counter of tokens had a slow site's every update refused

**Found by** an independent test of the clients. An int64 buffer grew by 16M a step. After 1,000 to 1,700 steps, all updates of the slower of two sites were refused as huge.

**Cause.** No merge writes to a counter that the loop changes, so each update carried the whole gap between the site's count and the run's. The hub refused changes of buffers past 1e9.

**Fix.** [Buffers travel as values](buffers-add-up.md). The hub refuses them only past 1e14, and past what the model's 64-bit integer buffers could hold.

**Test.** `test_a_counter_of_any_size_is_taken_and_a_huge_statistic_is_refused`.

**Cost.** In a model with such a counter, as with BatchNorm, a float buffer is refused only from about 1e20.
