# What a delta leaves takes the share of the next (open)

**Found by** running the test of [a clean stop](stop-drops-residuals.md) again after its fix. The stopped hub's deltas were all in the export 0.99 to 1.01 times, but that was off by
1.8 typical deltas, in 3 of 3 runs. Without the restart it was off by 0.1, in one run.

**Cause.** A region's rest stays in A and leaves with its next delta, which the leader weighs only afterwards. In the run whose ledger we read, shares went from a third to a half and back while the hub was
away, and one region's last delta was alone in its version and got 1. So its rest counted three times. At 1.2 bits the rest is mostly noise, and the delta that left it was held 0.95 times.
With far fewer bits the rest is most of a delta. That may be why a matrix once held one 1.07 times where the ledger gave 0.29, after [all links fell](link-falls-without-notice.md). That was not run again.

The rest of a discounted delta takes that discount, and then the next delta's too. The next one's isn't known at the seal, and to guess it too mild would break P3.
After a cut of 20 s, that test found that region's next deltas 0.83 to 0.86 times in the model.

**Not tried.** Once it has both verdicts, a region could add `(s_old - s_new) / s_new` of the old rest to A. It keeps that rest already, for a crash. This changes what every version holds, so it needs
a comparison of losses first.

**Test.** `test_the_rest_of_a_delta_keeps_its_share_when_its_region_gets_a_larger_one`, which is expected to fail.
