# A region on a fourteenth of the others' link lost some of its work

**Found by** [the outside check of release 0.3.0](../outside-checks.md#the-check-of-release-030), at a084b7d and 8ed1b97.

**How it shows.** Four regions trained a noisy bowl of 524,288 values for 400 steps of 0.1 s. Three had budgets of 4 Mbit/s, and the fourth had less. Its site was told of each refusal, and its `leave` succeeded.

| The fourth's share | Release | Ledger entries | Its deltas' mean discount | Its deltas that were `refused_stale` |
|---|---|---|---|---|
| 0.07, three runs | 0.2.0 | 113 to 172 | 0.29 to 0.45 | None |
| | Now | 189 to 213 | 0.26 to 0.35 | 7 of 41, 3 of 38 and 1 of 40 |
| 0.1 | Now | 176 | 0.35 | None |
| 0.2 and 0.5 | Both | 55 to 111 | 0.92 to 0.99 | None |

**Cause.** The leader either let a hub follow every step, or left it behind and gave it nothing. Here versions came every 0.27 s, and a step took the thin link 12 of them.
Its sketch then stayed the same for up to 38 versions. 0.2.0 had slower versions on this job only by chance.

**Fix.** A hub that is left behind gets a period of a seventh of its step's time, if that costs the others under 0.3 of what its region is worth. Its work counts for about that share.
Halvard's pace is unchanged down to about 0.08 of a link (calculated).

| The fourth's share | | Ledger entries | Refused deltas | Oldest work | The export's loss |
|---|---|---|---|---|---|
| 0.07 | Before | 203 | 6 of 38 | 37 | 0.0138 |
| 0.07, three runs | After | 112 to 115 | None | 26 | 0.0137 to 0.0142 |
| 0.05 | After | 91 | None | 30 | 0.0192 |

The last run's loss is higher, and has no run before the fix beside it. Thinner links than the fix pays for [still lose their work](link-too-thin-for-a-sketch.md), and their sites are told.

**Test.** `Worth.QuickVersionsWaitALittleForTheSketchesOfAHubThatIsLeftBehind`.
