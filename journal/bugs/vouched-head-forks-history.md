# A head that was vouched for could vote beside its spare

**Found by** an independent test of recovery, by reading. A scripted test then showed it. It was not shown on real hubs.

**How it showed.** A spare was paused in the last round of its takeover. The head rebooted, and an operator vouched for it, truthfully. The spare woke and finished, and each
then made a majority with another replica: two manifests were chosen for one index. If the spare never finished, the head's sound disk counted as replaced from then on, and the next
replica that rebooted waited for an operator.

**Cause.** `vouch` ended recovery at once, with a higher epoch but no tenure, and before any other replica knew of it. No model had an operator beside a spare, and the simulator's vouched only after the faults.

**Fix.** With spares, the word only lets the disk count as one that kept running. All three rounds follow, and a bare majority is enough for them. That majority has a member in
every claim's quorum, so the head either hears of the spare's tenure or ends its claim.

**Tests.** `Recovery.AHeadThatWasVouchedForNeverVotesBesideASpareThatFinishedItsClaim`, `Recovery.AClaimThatNeverEndedDoesNotMakeAVouchedDiskCountAsReplaced`,
`sim.spares.vouching`, and `WORDS` in `spec/takeover.pml`, whose `VOUCH_AT_ONCE` is the old rule.

**What failed.** At first a hub that had refilled an empty disk still refused the word as for an old copy, which only a restart had cleared. The simulator found that in one of 4,000 seeds.

**Cost.** Such a hub votes three round trips after the word, and only once it reaches a majority. A restart before that needs the word again.
