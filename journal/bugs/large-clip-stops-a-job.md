# A large edit outside `editing` stops a sound job (a true limit)

**Found by** a review of the open bugs.

**How it showed.** A job with QK-clip stopped at its first large clip, with an error that names `site.editing()`. Nothing was damaged.

**Cause.** The clip writes as pruning does, which must not be sent. [The design](../contracts.md#why-a-large-edit-is-still-an-error) has the options that were turned down.

**Test.** `test_a_large_clip_that_the_loop_does_not_announce_is_work` is expected to fail. So is `test_a_fused_optimizer_may_decay_bf16_parameters`, for [another sound job that is refused](some-decay-still-acts-wrongly.md).

**A true limit.** Only the loop knows whether a write is a clip or a pruning, so [it must say so](../exact-edits.md#true-limits). The manual has the rule, and the test of the clip is now `test_an_undeclared_write_is_named_and_undone_before_any_damage`.
