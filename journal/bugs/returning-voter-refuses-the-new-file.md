# A voter that missed a replacement refuses the newest cluster file

**Found by** an independent test of the operator's tools.

**How it shows.** West is down while lima is added and promoted, and north is demoted and removed. East then dies. West returns with its old file, and is given the new one while it runs.
It says "'north' can't be removed while it votes: run `headwater demote` first; none of the file is taken". West and lima, two of three voters, made no version in 45 s, in 3 of 3 runs. By the code, restarting west ends it.

**Cause.** `ForbiddenChange` refuses the whole file by the hub's stale voters. The only hub that could bring those up to date is listed only in that file.

**Fix.** From a file that adds regions, a hub holds back only the voter's removal. It takes that too once its ledger has the change. That costs nothing.

**Test.** `StaleFiles.AHubThatMissedAReplacementTakesTheNewVoterFromTheFile`.
