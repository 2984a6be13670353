# Open: a hub that was frozen gives receipts for work that no version can take

**Found by** an independent test of [the fix for a hub that was stopped](returning-worker-drops-receipts.md).

**How it shows.** A hub has SIGSTOP for 80 versions, and a site calls `leave()` just before it goes on. That succeeds, and the delta is then `refused_stale`. `leave` with a time waits for the verdict.

**Cause.** The woken hub still has its incarnation, and knows only the version from before its pause. Until the leader's first word it is like a cut-off hub, which gives receipts too.

**Why it stays.** It was found too late to test a fix. A hub notices its own pauses, and could hold receipts back after one until a leader has spoken. The work would be refused all the same.

**Test.** `test_a_hub_that_was_stopped_for_too_many_versions_gives_no_receipt_for_stale_work[frozen]`, which is expected to fail.
