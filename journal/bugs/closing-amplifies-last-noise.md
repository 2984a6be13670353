# Closing on the prediction exported a worse model than the sites had (partly open)

**Found by** the project's own trials, when [every run began to close on its prediction](../closing-version.md#always-closing-on-the-prediction).

**How it showed.** Five small jobs exported a worse model than both 0.3.0 and their own sites. A short fine-tuning's loss was 2.40, against 2.32 and 2.39.

**Cause.** The prediction has the last steps 1.35 times. That pays while sites go on, and correct the noise. After a closing nobody does.

**Fix.** The closing version takes that lead back, as far as every step stays in it at least once. [The journal of the closing](../closing-version.md#closing-short-of-the-prediction) has the figures, and the designs that failed.

**Still open.** A curve fit with little noise, at 3 times its rate and 24 steps a version, ends at 2.7e-5, against 2.0e-5 and 1.8e-5. No closing that holds all of its work reached those.

**Tests.** `RuleChange.AClosingVersion*`. The simulator now follows each version's step, and requires every closing version to hold it at least once. `Limits.KnownBugLongVersionsReachTheBottomOfABowl` shows the same kind of miss. The curve fit has no test.
