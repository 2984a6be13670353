# A region on a fourteenth of the others' link loses some of its work (open)

**Found by** [the outside check of release 0.3.0](../outside-checks.md#the-check-of-release-030), at a084b7d and 8ed1b97.

**How it shows.** Four regions trained a noisy bowl of 524,288 values for 400 steps of 0.1 s. Three had budgets of 4 Mbit/s, and the fourth had less. Its site was told of each refusal, and its `leave` succeeded.

| The fourth's share | Release | Ledger entries | Its deltas' mean discount | Its deltas that were `refused_stale` |
|---|---|---|---|---|
| 0.07, three runs | 0.2.0 | 113 to 172 | 0.29 to 0.45 | None |
| | Now | 189 to 213 | 0.26 to 0.35 | 7 of 41, 3 of 38 and 1 of 40 |
| 0.1 | Now | 176 | 0.35 | None |
| 0.2 and 0.5 | Both | 55 to 111 | 0.92 to 0.99 | None |

**Cause.** Not proved. The same run now has more versions in about the same time, so the thin region's work is older: up to 38 versions in one run, where 0.2.0 had up to 21.
The likely reason is that the adaptive beat no longer slows on this job, since it doesn't while sites undo the codec's noise.

**What helps.** A longer `beat`, as for [a still thinner link](link-too-thin-for-a-sketch.md). There is no test.
