# One burst of loss made a sound path count as lossy

**Found by** 200 runs of the test of [a lossy path](lossy-path-is-used.md), made to see whether its old limit could be restored.

**How it showed.** In 2 runs the lossy path stayed in use for a whole minute. The logs showed that a *sound* path had been given up, 3 s after its first parcel. The only relay then didn't qualify.
That fits the test's one unexplained failure, which had been answered with a limit of 195 s in place of 15.

**Cause.** A path was lossy once its share of resent bytes had been over 12% for 3 s. Both sums decay alike, so the share that one burst leaves stays while the path idles.
On crowded cores the kernel resends a few segments in a connection's first moments: 80 to 105 KB of 650 KB, within one to three polls. A hub's links idle between versions, so a brief loss on a real path would do the same.

**Fix.** Ten polls must have brought losses since the path was last sound, and the verdict comes only with one of them.

| Rule | Runs | In which the relay hadn't taken over for good at 15 s | The latest of the others |
|---|---|---|---|
| Before, on three cores | 200 | 2 | 5.4 s |
| A verdict only at a poll with losses, on three cores | 800 | 0 | 6.2 s |
| The same, with 50 runs at once on one core | 300 | 2 | 6.9 s |
| **And ten such polls,** with 50 runs at once on one core | 600 | 0 | 6.3 s |

The first runs lasted 60 s, and the others 17 or 20 s. All paused between parcels once those were relayed. In the third row, the old rule would have condemned an idle path in 51 runs.
That row's failures fit a second small burst at the start of the next transfer.

**Wrong guesses.** Lost handshakes had been blamed. And the 800 quiet runs never met the trigger, so they proved nothing about the first form of the fix.

**Cost.** None that shows: a lossy path in use has losses in far more polls.

**Test.** `PathJudgeTest.OneBurstOfLossIsNoVerdictOnAPathThatThenIdles`.
