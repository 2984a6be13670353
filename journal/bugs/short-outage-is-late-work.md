# A short outage counts as ordinary late work (partly open)

**Found by** the measurements of [the fix for long outages](spike-after-outage.md), and then by [measuring versions and sites apart](../loss-after-faults.md).

**How it showed.** In a network whose loss halved every 45 steps, the loss of acknowledged versions rose up to 1.8 times after such an outage. P6 allows 5%.

**Cause.** Work that ends no outage gets the usual gain. If all regions have come most of the way to the same place, that overshoots. Work ended no outage if it

1. took under 2 s,
2. had under 45 steps, or
3. was at most twice as long as its age plus one. Work is 2 to 4 versions old even if none was made meanwhile, so this hides an outage of up to 6 to 10 versions.

**Fix.** The limit of 2 s is gone: `Outage.OneOfManyQuickStepsEndsWithNoGainHoweverFewSecondsItTook` and `Rejoining.AnOutageOfUnder2SecondsCountsOnce`.
Under 45 steps the versions' loss didn't rise in 5 runs, and ordinary versions of that length have the same gain: `Outage.OneOfUnder45StepsEndsWithTheUsualGain`.

**The third case is mended from about four versions up.** With versions of 20 steps and a cut of 1 or 1.5 s, the versions' loss rose over 5% in 5 of 7 runs, and at most 1.8 times.
`RunWentOn` already asks whether the run trained for half of the work's time, so the factor of two stays only for work from before another outage's end. The loss now rose in none of 8 such runs.
We kept the bare comparison with the age, since `RunWentOn` goes by the region's last step time, and a slow step would make a cut-off region's work look like an outage.
The tests are `Weighing.LongWorkEndsAnOutageIf*` and `Outage.OneOfFourLongVersionsEndsWithNoGain`. More outages now pay for a version of 8 bits.

**Open.** After a cut of three versions, deltas are about 4 times as long as usual, which is the border of being long. Those under it are cut first, and the run has then gone on for the others.
A cut of 10 s at 0.2 s a step ended with a gain of 1.7 in one build, and of 1 in two others. `Weighing.KnownBugAnOutageOfUnderThreeLongVersionsEndsWithNoGain` is expected to fail.

Our first such test was faulty. It cut for 24 s at the main job's pace, stopped before the outage's version, and took an ordinary version's gain of 2.6 for that one's.
The tests now wait for the outage's version. That cut ends with no gain, and is an ordinary test.

**Considered, and not built.** Leaving two versions out of the age would find most such outages. But one slow region's first deltas would then be at the border,
and [taking one region's work for an outage](return-passes-for-outage.md) has raised a version's loss 76 times. Safer evidence would be that every working region's next delta is long.
