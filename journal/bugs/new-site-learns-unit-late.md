# A site that joins just after a run's first work learns the unit late (open)

**Found by** the review of [checks that were loosened](../loosened-checks.md).

**How it showed.** In 6 of 12 runs, a new site's `progress.unit` was empty after `join`, though an earlier site already had it. Until the unit comes, a step in another one isn't refused.

**Cause.** Sites that join share one copy of the regional model, which is kept for up to two further rounds. Its label has the progress of its own round, and the differences that follow bring the unit.

**Fix.** None was tried.

**Test.** `ModelFeed.KnownBugASiteThatJoinsJustAfterTheFirstWorkGetsTheRunsUnit`.
