# With `per_step`, a step of fewer batches made others done

**Found by** an independent test of the clients.

**How it showed.** Lightning accumulated 4 batches in epochs of 10. The done pass lacked 80 of 480 samples.

**Cause.** A step named the oldest N batches, wherever they were.

**Fix.** A step holds no batch that is still with the loader, or that Accelerate or Lightning keeps back. The site also turns Accelerate's `skip_first_batches` off for its batches.
The bound by the loader alone would still have lost one batch in each epoch.

**Test.** `test_a_short_step_holds_no_batch_that_accelerate_has_kept_back_or_would_skip`. The project's environment has no Lightning, so only the finder's script checked that.
